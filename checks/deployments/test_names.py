"""Servers that are named by DNS, when that fails."""

from stage import ROOT, Names, Server, Stage, attempt, eventually, run

JOIN = """
const [built, link] = process.argv.slice(1);
const { Client, SecretKey } = await import(`${built}/index.js`);
const { PinnedTransport } = await import(`${built}/net/pinned.js`);
const options = { key: new SecretKey(), transport: new PinnedTransport(), name: "bob" };
await new Client(options).join(link);
process.exit();
"""


class NamedServers(Stage):
    def setUp(self) -> None:
        super().setUp()
        self.names = Names(self, lambda _: ["127.0.0.1"])
        self.ember = Server(self, "ember", 7400, "ember-{}.test")
        self.hearth = Server(self, "hearth", 7500, "hearth-{}.test")
        self.ada = self.user("ada")

    def test_all_goes_on_while_the_first_name_server_is_down(self) -> None:
        for server in self.ember, self.hearth:
            server.edit("# allow_private_addresses", "allow_private_addresses")
            server.start()
        run(*self.ada, "group", "create", "G", "--server", self.ember.hint)
        link = run(*self.ada, "invite", "create", "G")

        self.names.silent = {Names.FIRST}
        run(*self.user("eve"), "join", link, "--as", "eve")
        run("node", "--input-type=module", "-e", JOIN, ROOT / "clients/typescript/dist", link)
        run(*self.ada, "handoff", "G", self.hearth.hint)
        self.hearth.stop(0, 1, 2)
        self.hearth.start()
        run(*self.ada, "send", "G", "hello")

    def test_status_says_that_a_name_has_no_record_or_is_private(self) -> None:
        records, self.names.find = self.names.find, lambda _: []
        self.ember.launch(0, 1, 2)
        eventually("it says so", lambda: "name does not resolve" in self.ember.status().stdout)
        eventually("it logs it", lambda: "name does not resolve" in self.ember.log.read_text())

        self.names.find = records
        self.assertEqual(self.ember.status("--wait", "60s").returncode, 0)
        self.hearth.start()
        run(*self.ada, "group", "create", "G", "--server", self.ember.hint)
        refusal = attempt(*self.ada, "handoff", "G", self.hearth.hint).stderr
        self.assertIn("could not call", refusal)
        self.assertRegex(self.ember.status().stdout, "hearth-0.test.*allow_private_addresses")
