import { CALL_PATH, type Call, type Server, type Transport } from "./transport.js";

/** Calls web listeners with `fetch`, under ordinary certificates. It works in browsers and in Node. */
export class WebTransport implements Transport {
  addresses({ web }: Server): readonly string[] {
    return web && isPrivateChannel(web) ? [web.replace(/\/+$/, "")] : [];
  }

  async *call({ address, body, signal }: Call): AsyncIterable<Uint8Array> {
    // A redirect would take a signed request to a server that nobody vouched for.
    const options = {
      method: "POST",
      body,
      signal,
      redirect: "error",
      // With "omit", a browser would not reuse the connection that brought the page. Other origins still get none.
      credentials: "same-origin",
      referrerPolicy: "no-referrer",
    } as const;
    const response = await fetch(address + CALL_PATH, options);
    if (response.status !== 200 || !response.body) throw new Error(`HTTP status ${response.status}`);
    // A proxy's notice or a captive portal's page is no answer of the server's, and so no lie.
    const type = response.headers.get("content-type");
    if (type && !type.startsWith("application/octet-stream")) throw new Error(`an answer of the type ${type}`);
    const reader = response.body.getReader();
    for (let next = await reader.read(); !next.done; next = await reader.read()) yield next.value;
  }
}

function isPrivateChannel(web: string): boolean {
  if (!URL.canParse(web)) return false;
  const { protocol, hostname } = new URL(web);
  return protocol === "https:" || (protocol === "http:" && /^(localhost|127(\.\d+){3}|\[::1\])$/.test(hostname));
}
