// Ports for processes that are started later, or again.

import { once } from "node:events";
import { type AddressInfo, connect, createServer, type Server, type Socket } from "node:net";

export async function listening(server: Server): Promise<number> {
  await once(server.listen(0, "127.0.0.1"), "listening");
  return (server.address() as AddressInfo).port;
}

/**
 * A loopback port that the system gives to nobody else while this process lives, and on which a
 * child can listen. Node cannot bind without listening, so an idle connection holds it.
 */
export async function reservePort(): Promise<number> {
  const server = createServer();
  const port = await listening(server);
  const near = connect(port, "127.0.0.1");
  const [far]: Socket[] = await once(server, "connection");
  server.close();
  near.unref();
  far?.unref();
  return port;
}
