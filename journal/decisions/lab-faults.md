# Faults and delay on one machine, without privileges

The lab has to run in a test suite, so it cannot count on root, network namespaces, cgroups or a device mapper.

## Who is calling

Delay between sites and a full partition both depend on the caller, and a relay in front of a replica sees only
TLS. Looking the caller's port up in `/proc/net/tcp` means reading a table that can hold 100,000 sockets. A
relay for each pair of servers would need a card for each caller. Instead each replica has a loopback address
of its own and connects from it (`source_ip`), so the relay reads the caller off the socket. It also keeps
outgoing connections from taking the port of a replica that is about to restart.

The lab's clients skip the relays and put the same wire under their own TLS. Through a relay each would cost
three of the process's 20,000 descriptors.

## Disks

| Option | Why not |
|---|---|
| cgroup `io.max` | Needs root, and does nothing for power loss. |
| Stopping the process in bursts | Slows everything, not the disk. |
| Replicas inside the lab, on a wrapped `Disk` | Not the real binary. |

A preloaded library of 60 lines wraps `fsync` and `fdatasync`. It can make them wait, and it notes each file's
length at each sync. Guildhall only appends, so cutting files back to those lengths is a power loss. In the
first full run of `faults.toml` that passed, one replica of three lost 10,310 bytes that way and no gate noticed,
as it should be. Directory entries are not rolled back; the simulation covers that.

The same property makes an `old_disk` image cheap: the replica is frozen only while its files are linked and
their lengths noted, and they are copied after it runs again.

## Cleaning up

A signal handler does nothing for a lab that is killed. Replicas ask the kernel to kill them when their parent
dies, and a child in its own process group removes the files once its input closes. The lab handles no signal.

## The generator as the bottleneck

Faults first ran on the clients' threads. When an unoptimized generator fell behind, a restart came about five
seconds late, and then a fault failed because clients held every descriptor. Faults and relays now have threads
of their own, a tenth of the descriptors is kept back, and a client that gets none voids the run.

Letting clients share the check of a tail's signed head was tried, and taken out: a scenario allows sharing
only for authors' signatures. It had doubled the deliveries of `stampede.toml` from 350,000 to 700,000 a second,
though both runs were void on a busy machine and other changes lay between them.

`faults.toml` passed every gate only once it had the processor. With a load average of 50 to 100 on 32 cores, the
refill of an empty disk, which runs at low priority, took over 25 seconds, and 7,059 checks of gate 10 failed in
a void run.
