// A TCP connection to a name that may have several addresses, by RFC 8305.
//
// Node's own way gives an address up when it tries the next, so it never reaches the first of a server that is far away.

import type { LookupAddress } from "node:dns";
import { once } from "node:events";
import { connect, type Socket } from "node:net";

/** The RFC's delay between attempts. */
const HEAD_START_MS = 250;

export async function dial(found: readonly LookupAddress[], port: number, signal: AbortSignal): Promise<Socket> {
  signal.throwIfAborted();
  // Families take turns, so that one which is broken costs a single head start.
  const turnOf = (it: LookupAddress) => found.filter(({ family }) => family === it.family).indexOf(it);
  const ordered = [...found].sort((one, other) => turnOf(one) - turnOf(other));
  return firstToConnect(
    ordered.map((it) => () => connect({ host: it.address, port, noDelay: true })),
    signal,
  );
}

/** Starts each attempt once the one before has failed or had its head start, and keeps only the winner. */
export async function firstToConnect(attempts: readonly (() => Socket)[], signal: AbortSignal): Promise<Socket> {
  const sockets = new Map<Socket, Promise<Socket>>();
  let winner: Socket | null = null;
  let timer: NodeJS.Timeout | undefined;
  try {
    for (const attempt of attempts) {
      const socket = attempt();
      const connected = once(socket, "connect", { signal }).then(() => socket);
      sockets.set(socket, connected);
      const turnOver = new Promise<null>((resolve) => {
        clearTimeout(timer);
        timer = setTimeout(resolve, HEAD_START_MS, null);
        connected.catch(() => resolve(null));
      });
      winner = await Promise.race([turnOver, Promise.any(sockets.values()).catch(() => null)]);
      if (winner || signal.aborted) break;
    }
    winner = await Promise.any(sockets.values());
    return winner;
  } catch (error) {
    throw error instanceof AggregateError ? error.errors[0] : error;
  } finally {
    clearTimeout(timer);
    for (const socket of sockets.keys()) if (socket !== winner) socket.destroy();
  }
}
