// A file of tests that imports this has a cluster for as long as it runs.

import { after, before } from "node:test";
import { type Cluster, startCluster } from "./cluster.js";
import { pinned } from "./resident.js";

export let cluster: Cluster;

before(async () => {
  cluster = await startCluster();
});

after(async () => {
  pinned.close();
  await cluster.stop();
});
