# One way to take signals, files and connections

## The problem

Each program had grown its own plumbing, and each copy had its own gaps. At `f130a716`:

| | `serve` | `relay`, `view` | `store` | gateway | `up`, the lab |
| --- | --- | --- | --- | --- | --- |
| SIGHUP | rereads, once it has started | dies | dies | | stops |
| SIGTERM as PID 1 | ignored for up to 29 s | ignored until late | ignored | | |
| Certificates | read once | `--ca` read once | | every hour | |
| Silent connections | kept; a full port refuses | kept, with no limit | | kept; a quota refuses | kept |

There were four loops that reread secrets, each with a flag that hid every failure after the first.

## The design

Two small crates. `surefoot-service` has no HTTP in it, so that the coordinator and the store can use it. `surefoot-http` is the listener.

**Rereading.** `Reloaded<T>` is the one loop. TLS settings are built once, around a certificate resolver and a verifier that ask a `Reloaded` at each handshake.
So hyper, reqwest, quinn, tonic and tokio-postgres all follow renewals with no code of their own.

| Option | Why not |
| --- | --- |
| Read the files at each dial. etcd's client did this for a short while | A renewal writes two files. A dial between them fails, and has no last good pair |
| Rebuild each client and listener when a file changes | Five libraries, five ways to swap |
| inotify | Kubernetes swaps a symlink two levels up, and NFS tells nothing. Reading three small files a second is simpler |

Clients resume no TLS session, since a resumed one checks no certificate.

**Failures.** A reason is logged once until the next success. Comparing with the last reason alone would log for ever when two alternate, and rustls writes "expired 12 seconds ago". So the last 16 are kept, without their digits.
The cost: a second syntax error in the same file, on another line, is not logged.

**Signals.** One thread, started first in `main`. A request to stop ends the process, unless somebody holds a `Stop`. A relay, a view server and the store therefore need no code at all.

- The first plan had every service exit with 0 when stopped early. For `serve` that is dangerous: 0 tells an operator that the disks may be erased. A server that has not started dies by the signal.
- `exec` resets handlers, and both the lab and a server that starts afresh use it. The signals are blocked across it.
- `up` used to stop on SIGHUP. It now outlives its terminal, like the rest.

**Connections.** Time limits alone do not keep `/healthz` open: 500 descriptors and a limit of 10 s are filled by 50 connections a second. So a full port evicts the connection that has been idle longest, and refuses only if all are in a request.

| Option | Why not |
| --- | --- |
| A timer for axum-server, whose hyper has a limit on headers | One limit serves the first request and every idle gap. At 10 s it breaks pools and load balancers, and at 75 s it is no defence |
| Evict those that have never asked first | A crowd that asks once would fill the port, and newcomers would evict only each other |
| A limit for each address on admin ports | The backend and the kubelet may share an address with anybody |

axum-server is gone, and with it HTTP/2 by prior knowledge, which no page had promised.
A first version read the limit on descriptors once. An old test lowers it with `prlimit` while the server runs, as an operator can, so it is read at each accept.

**Replacing a file** is `file::Draft`. A worker's disk keeps its own five lines: its draft has a fixed name under the directory's lock, so crashes leave no litter.

## Run once, with no test in the repository

Keepalive and the limit on a reader who takes nothing are four socket options. In network namespaces, a client whose link went down was dropped after 31 s, and one that read nothing after 30 s.
