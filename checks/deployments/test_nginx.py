"""The page behind packaging/nginx.conf."""

import shutil
import ssl
from http.client import HTTPSConnection
from socket import create_server

from stage import PACKAGING, ROOT, Server, Stage, eventually, make_certificate, run

# A tail holds a connection of HTTP/1.1 for good, so the protocol decides how many tabs can work.
VISIT = """
const [root, executablePath] = process.argv.slice(1);
const { chromium } = require("node:module").createRequire(`${root}/web/`)("playwright-core");
(async () => {
  const args = ["--host-resolver-rules=MAP chat.example.org 127.0.0.1, MAP * ~NOTFOUND"];
  const browser = await chromium.launch({ executablePath, args: [...args, "--no-proxy-server"] });
  const page = await browser.newPage({ ignoreHTTPSErrors: true });
  await page.goto("https://chat.example.org/");
  console.log(await page.evaluate(async () => [
    performance.getEntriesByType("navigation")[0].nextHopProtocol,
    (await (await fetch("/v1/server")).json()).name,
    (await fetch("/v1/client", { method: "POST", body: new Uint8Array(1 << 20) })).status,
  ].join(" ")));
  await browser.close();
})();
"""


class Nginx(Stage):
    def start_nginx(self) -> None:
        make_certificate(self.work / "fullchain.pem", self.work / "privkey.pem")
        site = (PACKAGING / "nginx.conf").read_text().replace("/etc/guildhall", str(self.work))
        kinds = "client_body", "proxy", "fastcgi", "uwsgi", "scgi"
        paths = "".join(f"{kind}_temp_path {kind};" for kind in kinds)
        main = "daemon off; master_process off; pid nginx.pid; events {}"
        (self.work / "nginx.conf").write_text(f"{main} http {{ access_log off; {paths}\n{site} }}")
        log = self.work / "nginx.log"
        self.spawn(log, "nginx", "-p", self.work, "-c", "nginx.conf", "-e", "stderr")
        eventually("nginx starts", (self.work / "nginx.pid").exists)

    def test_a_browser_gets_http2_and_can_send_the_largest_request(self) -> None:
        server = Server(self, "ember", 7400)
        server.edit("\n[[replica]]\n", '\n[[replica]]\nweb = "127.0.0.1:7480"\n')
        server.start()
        self.start_nginx()
        self.assertEqual(run("node", "-e", VISIT, ROOT, shutil.which("chromium")), "h2 ember 200")

    def test_the_server_is_told_the_callers_address_and_not_what_the_caller_claims(self) -> None:
        self.start_nginx()
        caller = HTTPSConnection(
            "127.0.0.1", source_address=("127.0.0.9", 0), context=ssl._create_unverified_context()
        )
        self.addCleanup(caller.close)
        with create_server(("127.0.0.1", 7480)) as listener:
            listener.settimeout(30)
            caller.request("GET", "/", headers={"X-Forwarded-For": "203.0.113.9"})
            with listener.accept()[0] as call:
                self.assertIn(b"\r\nX-Forwarded-For: 127.0.0.9\r\n", call.recv(4096))
