# K523: six smaller faults of ordinary deployments

**All fixed.**

| Fault | Mend | Test |
|---|---|---|
| Three equally slow disks took an idle server's followers out, since a fellow with no recent write called itself quicker. | A fellow that says so makes a write, as the asker does. The verdict needs four looks, so the second ends it. Answering no until it has measured would stop the asker's own probes, and miss a slow disk under rare writes. | `test_limits.py`, `slow_logs.rs` |
| `home change` waited out each group of a silent server. | Servers are told side by side, and a silent one's other groups are skipped. | `silent_servers.rs` |
| "Guildhall:" after a link spoilt it. | Earlier occurrences are tried, each only up to the next, so the work stays linear. | `vectors/links.json` |
| btrfs can zero a time of birth after a power cut, and the files counted as copies. | Zero tells nothing, and `status` names the sign. | `host/src/disk.rs` |
| A key of mode 440, as in a pod, was refused. | Root may let a group read it. | `test_kubernetes.py` |
| Six tabs behind nginx used up the browser's connections. | The manual requires HTTP/2, and a site is shipped. | `test_nginx.py` |

A quota on the processor lets readers of history stall joins, by the kernel's documents. That was not run. The manual advises weights, and the manifest sets no quota.

**That one is open.** No test in CI can show it: simulated work takes no time, and a real quota needs the right to make a control group.
A fix would read the quota and pace the threads for history by the processor time that the others leave of it. It was not tried.
A test with a made-up quota would judge its own model of the kernel, since the server reads no quota beyond its number of cores. So none was written.
