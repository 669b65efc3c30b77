# A link of real packets for the benchmarks

## Problem

The local cluster's link is a TCP proxy that delays and paces bytes. Each node therefore talks TCP to a proxy on loopback, with a round
trip near zero. Slow start, the restart after an idle second, the 4 MiB send buffer and the response to loss are all invisible, and they decide
what a real link carries. The runs on separate machines had 60,000-byte packets and BBR, which hid most of the same.

## Options

| Option | Result |
|---|---|
| `netem` on a veth pair | The usual choice. The kernel that we develop on is built without it. |
| A user-space switch with a delay filter (VDE) | Not tried. It handles each packet in two more processes, and 1 Gbit/s is 83,000 packets a second. |
| A namespace for each site, with a user-space link between two TUN devices | Not built. The launcher, the load balancers and the clients would all have to enter or cross namespaces, and TCP would see the same link. |
| **One private namespace, and a TUN device that returns each packet to its host** | Chosen. The cluster's launcher is unchanged; only the peers' addresses differ. |

The destination `198.18.S.T` names the direction, so the emulator keeps no connection state. The device has segmentation offload, as a
network card has. Without it, the nodes' processors would pay for segmentation that real hardware does. Loss and the bottleneck's 50 ms buffer
still apply to each 1,500-byte segment, by splitting a burst around the lost ones.

## Calibration

Plain TCP for 8 s after a start of 6 s, at 190 ms and 1 Gbit/s, one run each at a load average of 77. Every received byte was compared with
what was sent. The smallest connection time was 190.2 ms, and the emulator took a fifth of a processor at the full rate.

| Algorithm | Loss | Connections | Mbit/s |
|---|---|---|---|
| BBR | 0 | 1 | 106 |
| BBR | 0 | 10 | 924 |
| BBR | 1% | 10 | 535 |
| CUBIC | 1% | 30 | 24 |

## First results

Three runs each on a machine of their own; [Performance](../docs/performance.md#on-real-packets) has the commands. The drain ran on 19c51aa9 with only the
benchmark's commit added ("Give the benchmarks a link of real packets", which applies to it cleanly). `link` ran on a build of format 6 whose
transport is the same.

| Drain of 3 GB | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Mbit/s | 247 | 328 | 270 |
| Stock push p99 at the primary, connected and draining, ms | 67, 359 | 77, 449 | 72, 526 |
| The same at the replica | 84, 248 | 75, 422 | 62, 1,045 |
| Light client's push p99 at the primary, draining over connected | 10.5 | 11.0 | 29.0 |
| The same for fetches | 4.7 | 4.9 | 6.8 |
| The same for comments | 11.4 | 14.2 | 33.3 |

- **Idle connections cost round trips.** A forwarded push of 100 KB takes 1.06 s, which is 5.6 round trips, where one of 2 KB takes 1.2. The
  lag of 100 KB is the one-way delay and two more round trips. That fits a congestion window that starts from ten segments; I did not trace it.
- **A flapping link carries almost nothing:** 2 to 4 MB in four intervals of 3 s. The heartbeats' reconnection and the slow start of new
  connections probably use up the interval.
- **Writes suffer more than reads in a drain,** and a comment as much as a push. That points to the log, its syncs or the apply thread, and less to
  processors. It is the first thing to trace.
- The connected phase of 12 s has only 96 stock pushes, so its p99 is the slowest one. Judge a ratio near 1 with a longer `--duration`.

Not yet run: `--loss` with Legate, `--restart`, and updates of 12 MB. The benchmark does not trace what a slow push waited for.

## Limits

- `--congestion-control` sets the route's algorithm. Legate selects BBR after connecting, so the option acts like the host's default; `ss -ti` showed CUBIC on idle connections and BBR on
  busy ones. The nodes are root in their namespace, but this host allows BBR for every user, as the deployment guide asks.
- The figures above were taken after a set-up at a shorter round trip, [which slows BBR](link-transport.md#a-fault-of-the-benchmark).
- A cut drops every packet, so TCP's retransmission timer backs off, as on a real link. The proxies hold the bytes instead.
- The flapping step counts only updates that the primary has confirmed, and not the partial files that it holds.
- Both sites share one kernel and one disk.
