# Cancels, deadlines and tokens across a crash

Three things that a client had been told, or had told us, did not survive a site's restart.

## A cancel

The gateway answered a cancel in the turn in which it appended the `Cancel` entry, up to three `disk_ms` before that was on any disk.
Kill the site then, and the request ran on to its end.

| Option | Verdict |
|---|---|
| Answer after the site's own write | Survives a kill, and not a wipe. The ledger's model finds that with `ANSWER_FROM_ONE_DISK`. |
| Answer at `ended` | Durable, but `ended` waits for every lease, which can be seconds, and a blocking program would miss those pairs' windows. |
| Note both streams' lengths, and answer when that much is agreed | Right, but the gateway must then watch the ledger. |
| Tell the applications of an agreed `Cancel`, as of every other entry | Chosen. The answer waits for that, or for the request's end. |

A cancel need not append anything: the request may be closing already, for the other end's cancel or its deadline, or its last pair may be on
its way to the disks. Each of those leads to an agreed `Cancel` or an end, so one rule covers them. A `Cancel` now asks for its acknowledgement at once.

The answer has a trace record of its own. Without one the auditor could not see the fault at all, since a lost cancel leaves no entry.

## A deadline

A built-in client sent its request again after a crash with `now + timeout`. On a busy line 80 pairs opened up to 603 ms after their deadline.
The identity's stamp is nearly the time of submission, but a burst of identities borrows up to 1 ms from the future. A second cell for each client
would have changed a released file, and two stores are not one act for a process that can be killed. The low 16 bits of the cell hold the site's
own number, which it knows, so the lead is XORed into them. Old files read as a lead of zero, and runs without a crash keep their traces.

The audit had taken each deadline from the ledger. It now holds that against the first SUBMIT and the scenario.

## A token

A site kept its token for as long as it could get its port back. So a user who listened there for a moment heard the token, let go, and used it later.

- Having the host hold the port does nothing while the whole cluster is down.
- A challenge in place of the token, or a Unix socket, would break every program that speaks protocol 1.
- A new token on the old port makes a client that read the file a moment too early get `bad_token`, at which `receiver.mjs` exits.

So the port and the token are both new at each start. A token is then good only while its own socket is open, which is when nobody else can have
the port. The other half of the fault is that the listener could answer: a false `delivered` with bits of its choosing is a chosen key. The file
has a second secret, which `welcome` shows. It needs no challenge, since a site shows it only for a live token.

## A pair that no site knows of

We expected to have to add the Python client's `Void` for a circuit's pair that only a crashed sequencer had opened. It was there already, for any pair
that is unsettled at `Ended`, but was tested only on made-up events and was not in the manual. Only programs that speak the bare protocol see no verdict.
