# A restart with thousands of open requests froze the cluster

**Found by** an outside check at the stated limits.

**How it showed.** With open requests for three pairs or more, one site's restart stopped every site: for 6 wall seconds at 5,000 requests, and for 29 at 10,000.

**Cause.** To choose between circuits and timetables, the scheduler worked out the mean size of a ledger's open requests by going through them all, and sorting them first. A restarted site did that for each request within one event.

**The same mistake elsewhere.** We ran 20,000 and 50,000 open requests under `perf`, with timetables and with circuits, with the peer cut off, and with either site killed. We also counted calls.

| Work | Was | Is |
|---|---|---|
| The mean size | All requests, for each request | A sum that `OpenJobs` keeps |
| The sequencer's review of deadlines | All requests, at each deadline and each late report | A heap, in `ledger/deadlines.py` |
| Closing requests that wait for a watermark after a restart | All of them, at each review | Only once a watermark has come that will do for one |
| A lane's look for overdue requests, and the pruning of a circuit's queue | The whole queue, every few base timeouts | The period grows with each 1,024 bookings |
| Bookings in the queue | Enough for each request to fill its routes, which made millions | Beyond 16,384 at a site, each request has its share by priority, and at least one |

We had missed that last row, since our requests were for three pairs. With 50,000 submits for 1,000 pairs each, and then their cancels, a load test of the gateway made a bystander wait 42 s. Its slowest request for ten pairs now took 1.3 s in one run, and 2.2 s in one that shared its cores with tests. A restart with 50,000 requests for 100 pairs made it wait 0.41 s.
A researcher's own queue rule still gets all the bookings, since it may want to serve one request before all others.
Our first heap kept a set of closing requests, and went through that at each review. The test showed that this was still quadratic while the peer was cut off.
Booking a circuit still goes through its queue a few times. That is once for each circuit, and not for each request.

**Figures.** The longest wait of a program at a third site, in wall seconds, on a machine with a load of about 200:

| Open requests | Before | After the first row's change |
|---|---|---|
| 5,000 | 6, as reported | 0.17 |
| 10,000 | 29, as reported | 0.3 |
| 50,000, over three ledgers | Not run | 0.48 with timetables, and 0.83 by default |

**Cost.** A push on a heap for each request. A queue of over 1,024 bookings promotes its overdue requests later. A request whose many neighbours are all stranded still has only its share of the queue.

**Test.** `tests/ledger/test_many_open_requests.py`. For four times the requests, a restart took 7.6 times the calls and the expiries 15 times. Both now stay under five.
