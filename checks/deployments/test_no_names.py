"""Servers that are named by DNS, while no name server answers at all, and when a record changes."""

import json
import time

from stage import Names, Server, Stage, attempt, eventually, run

WITH_OWN_NAMES = 'mount --bind "$0/hosts" /etc/hosts && mount --bind "$0/files" /etc/nsswitch.conf'


class NoNames(Stage):
    def setUp(self) -> None:
        super().setUp()
        self.moved: dict[str, str] = {}
        self.names = Names(self, lambda name: [self.moved.get(name, "127.0.0.1")])
        names = "ember", "frost", "hearth"
        self.ember, self.frost, self.hearth = servers = [
            Server(self, name, 7400 + 100 * n, f"{name}-{{}}.test") for n, name in enumerate(names)
        ]
        for server in servers:
            server.edit("# allow_private_addresses", "allow_private_addresses")
            server.start()
        hosts = "".join(f"127.0.0.1 {name}-{n}.test\n" for name in names for n in range(3))
        (self.work / "hosts").write_text(hosts)
        (self.work / "files").write_text("hosts: files\n")
        # Users are elsewhere, where names still resolve.
        elsewhere = ["unshare", "--mount", "sh", "-c", f'{WITH_OWN_NAMES} && exec "$@"', self.work]
        self.ada, self.bob = ([*elsewhere, *self.user(it)] for it in ("ada", "bob"))
        run(*self.ada, "group", "create", "G", "--server", self.frost.hint)
        self.link = run(*self.ada, "invite", "create", "G")
        run(*self.bob, "register", self.hearth.hint, "bob")
        run(*self.bob, "join", self.link)
        run(*self.ada, "handoff", "G", self.ember.hint)

    def test_running_servers_go_on_with_the_last_addresses(self) -> None:
        self.names.silent = {Names.FIRST, Names.SECOND}
        # Until idle trunks and connections are closed.
        time.sleep(45)
        ids = [json.loads(run(*self.bob, "--json", "send", "G", "one"))["id"]]
        run(*self.ada, "handoff", "G", self.frost.hint)
        ids.append(json.loads(run(*self.bob, "--json", "send", "G", "two"))["id"])
        stranded = attempt(*self.user("eve"), "join", self.link)
        self.assertEqual(stranded.returncode, 3, stranded.stderr)

        self.frost.stop(0)
        self.frost.launch(0)
        ids.append(json.loads(run(*self.bob, "--json", "send", "G", "three"))["id"])
        eventually("it says why", lambda: "name does not resolve" in self.frost.status().stdout)
        self.names.silent = set()
        self.assertEqual(self.frost.status("--wait", "60s").returncode, 0)
        run(*self.user("eve"), "join", self.link)
        history = run(*self.ada, "--json", "history", "G")
        self.assertEqual([history.count(it) for it in ids], [1, 1, 1])

    def test_a_changed_record_is_followed_while_the_first_name_server_is_down(self) -> None:
        self.names.silent = {Names.FIRST}
        self.ember.stop(0)
        self.ember.edit('"[::]:7400"', '"127.0.0.2:7400"')
        self.moved["ember-0.test"] = "127.0.0.2"
        self.ember.start(0)
        self.ember.stop(1)
        run(*self.bob, "send", "G", "it needs the replica that moved")
