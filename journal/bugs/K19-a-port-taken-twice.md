# K19: a demo in the tests got "Address already in use"

**Found by** a run of CI, once. The file passed when it was run alone.

**Cause.** The demo holds each of its ports with a bound socket, so the system gives them to nobody else. But `test/partition.ts`
found a port by listening and closing, and started its server on it later. In between, the demo of another test file could be given
that port. The partition's server still could listen there, since the demo's hold allows that for its own child. Whichever process
came second failed: the demo with this message, or the partition's server in silence, so that its test hung.

**Reproduced** by starting both side by side in a network with only 400 ports to give out. Of 12 runs with staggered starts, 1 demo
ended with that message and 3 partitions hung. Started at the same moment, 9 of 12 went wrong. With the fix, started at the same moment, 0 of 12.

**Fix.** `test/ports.ts` holds a port for the life of the process. Node cannot bind without listening, so it keeps an accepted
connection and closes the listener. `checks/src/cluster.ts` probed ports below the system's range, where two runs at once could pick the same. It now
reserves them in the same way.

**Wrong guess.** That `local.rs` was at fault, because two sockets with `SO_REUSEADDR` may share a port. Linux does not give out such a port for port 0.

**Test.** `clients/typescript/test/ports.test.ts`. With the hold let go, it fails with "was given out".
