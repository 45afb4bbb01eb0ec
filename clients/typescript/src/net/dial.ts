// A TCP connection to a name that may have several addresses, by RFC 8305.
//
// Node's own way gives an address up when it tries the next, so it never reaches the first of a server that is far away.

import type { LookupAddress } from "node:dns";
import { once } from "node:events";
import { connect, type Socket } from "node:net";

/** The RFC's delay between attempts. */
const HEAD_START_MS = 250;
/** The kernel sends a lost first packet again only after a second, so a lone address is dialled once more. */
const REDIAL_MS = 150;

/** With the time from its own first packet on. */
export interface Dialled {
  readonly socket: Socket;
  readonly tookMs: number;
}

export async function dial(found: readonly LookupAddress[], port: number, signal: AbortSignal): Promise<Dialled> {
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
export async function firstToConnect(attempts: readonly (() => Socket)[], signal: AbortSignal): Promise<Dialled> {
  const sockets = new Map<Socket, Promise<Dialled>>();
  const isLone = attempts.length === 1;
  let winner: Dialled | null = null;
  let timer: NodeJS.Timeout | undefined;
  try {
    for (const attempt of isLone ? [...attempts, ...attempts] : attempts) {
      const [socket, began] = [attempt(), performance.now()];
      const connected = once(socket, "connect", { signal }).then(() => ({ socket, tookMs: performance.now() - began }));
      sockets.set(socket, connected);
      const turnOver = new Promise<null>((resolve, reject) => {
        clearTimeout(timer);
        // A process that has not run first takes in what has come meanwhile.
        timer = isLone
          ? setTimeout(() => setImmediate(resolve, null), REDIAL_MS)
          : setTimeout(resolve, HEAD_START_MS, null);
        connected.catch((error) => (isLone && sockets.size === 1 ? reject(error) : resolve(null)));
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
    for (const socket of sockets.keys()) if (socket !== winner?.socket) socket.destroy();
  }
}
