# Crowds of clients pinged without end, were turned away falsely, or passed their limit

**Found by** outside checks with 2,000 clients, and by reading.

- **Pings.** While a restarted site waited for a peer that was down, each idle Python client pinged 50 times a second. The pause now grows with the time for which nothing has changed, up to the usual one. So `accept` can learn of that peer's return up to 2.5 wall seconds later.
- **A false `too_many_clients`.** Connections that their clients had left still counted until their last commands had had their turn, and a full site turned away its oldest newcomer even if that had shown the token. Neither happens now.
- **Silent second connections.** At its limit, a team's client may open one more connection, which replaces the first at its first command. One that never spoke let the team keep twice its connections. It now replaces the first after 10 wall seconds.
- **Work that grew with the crowd.** Each closed connection went through all waiting requests. In the client, each page and each change of a peer woke all calls, and `accept` sorted all incoming requests. Each now touches only its own.

**Tests.** Two in `tests/gateway/test_team_limits.py`, and the last in `tests/client/test_long_history.py`.
