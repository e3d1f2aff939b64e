"""How nodes book the chains of a timetable. The protocol runs these rules, and so does a rehearsal."""
