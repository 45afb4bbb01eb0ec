# K2506: the image cannot start with `[push]`, and a rollout can stop the server

**Fixed, but not run under Docker or Kubernetes.** Found by a model that read their sources.

| Fault | Cause | Fix |
|---|---|---|
| A replica with `[push]` exits at each start. | Debian's image has no root certificates. | The recipe installs them. |
| With replica 0 down, `kubectl rollout restart` stops the server twice. | With `podManagementPolicy: Parallel`, the controller deletes the highest pod although a lower one is not ready, and consults no disruption budget. | `updateStrategy: OnDelete`, and a loop that deletes a pod only while all are ready |

**Cost.** A new image no longer reaches the replicas by itself.

**Tests.** In `checks/deployments/test_kubernetes.py`. They read the two files.
