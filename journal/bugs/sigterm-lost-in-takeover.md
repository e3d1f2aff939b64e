# A takeover made a host forget its SIGTERM

**Found by** a tester of the core, who signalled one host two seconds after another had died.

**Cause.** A host waits five seconds to see whether the others were signalled too. One that started again in that time forgot the signal.

**Fix.** It stores the takeover and exits with status 3.

**Cost.** None.

**Test.** `test_a_host_that_is_told_to_stop_just_before_a_takeover_does_not_start_again`.
