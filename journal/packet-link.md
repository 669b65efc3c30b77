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

## Limits

- `--congestion-control` sets the route's algorithm. From memory of the kernel's source, a route's algorithm replaces one that a socket chose
  before it connected. Check that with `ss -ti` before judging a per-socket choice of BBR with this option.
- A cut drops every packet, so TCP's retransmission timer backs off, as on a real link. The proxies hold the bytes instead.
- The flapping step counts only updates that the primary has confirmed, and not the partial files that it holds.
- Both sites share one kernel and one disk.
