"""A real Prometheus with packaging/alerts.yml, in which a minute of waiting lasts a second."""

import json
import re
import secrets
import time

from stage import PACKAGING, PROGRAM, Server, Stage, attempt, eventually, fetch, run

FRONT = '[[front]]\naddress = "127.0.0.1:7420"\noperator = "127.0.0.1:7430"\n'
EMBER, HEARTH = {7410, 7411, 7412}, {7510, 7511, 7512}


class Prometheus(Stage):
    def setUp(self) -> None:
        super().setUp()
        self.ember, self.hearth = Server(self, "ember", 7400), Server(self, "hearth", 7500)
        self.volumes = [self.ember.directory / f"data/replica-{n}" for n in range(3)]
        for volume in self.volumes:
            volume.mkdir(parents=True)
            self.mount("-t", "tmpfs", "-o", "size=96M", "none", volume)
        self.ember.start()
        self.hearth.start()
        self.ember.config.write_text(self.ember.config.read_text() + FRONT)
        self.spawn(self.ember.log, PROGRAM, "serve", "--config", self.ember.config, "--front", 0)
        self.ada, self.bob = self.user("ada"), self.user("bob")
        run(*self.ada, "group", "create", "G", "--server", self.ember.hint)
        run(*self.bob, "register", self.hearth.hint, "bob")
        run(*self.bob, "join", run(*self.ada, "invite", "create", "G"))

        rules = (PACKAGING / "alerts.yml").read_text().replace("for: 1h", "for: 60m")
        (self.work / "rules.yml").write_text(re.sub(r"(for: \d+)m", r"\1s", rules))
        targets = [f"127.0.0.1:{port}" for port in (*EMBER, *HEARTH, 7430)]
        config = {
            "global": {"scrape_interval": "2s", "evaluation_interval": "1s"},
            "rule_files": ["rules.yml"],
            "scrape_configs": [{"job_name": "guildhall", "static_configs": [{"targets": targets}]}],
        }
        (self.work / "prometheus.yml").write_text(json.dumps(config))
        options = f"--config.file={self.work}/prometheus.yml --storage.tsdb.path={self.work}/series"
        options += " --web.listen-address=127.0.0.1:9090"
        self.spawn(self.work / "log", "prometheus", *options.split())
        eventually("it scrapes all", lambda: len(self.ports_of("up == 1")) == len(targets))

    def query(self, query: str) -> list[dict[str, str]]:
        page = fetch(f"http://127.0.0.1:9090/api/v1/query?query={query.replace(' ', '')}")
        return [it["metric"] for it in json.loads(page)["data"]["result"]] if page else []

    def ports_of(self, query: str) -> set[int]:
        return {int(it["instance"].split(":")[1]) for it in self.query(query)}

    def until(self, alert: str, ports: set[int]) -> None:
        """Until it fires for some of those processes and no other, or with none, for none."""

        def is_so() -> bool:
            found = self.ports_of(f'ALERTS{{alertstate="firing", alertname="Guildhall{alert}"}}')
            return found <= ports and bool(found) == bool(ports)

        eventually(f"{alert} fires for {ports or 'none'}", is_so)

    def test_nothing_fires_for_healthy_servers(self) -> None:
        self.spawn(self.work / "log", *self.bob, "tail", "G")
        for target in self.hearth, self.ember:
            run(*self.ada, "handoff", "G", target.hint)
            for _ in range(20):
                run(*self.bob, "send", "G", "hello")
                time.sleep(1)
        # These go by rates over minutes and hours, which a short run on a busy machine lacks.
        others = 'alertname!~"Guildhall(DiskFilling|SlowRequests)"'
        self.assertEqual(
            self.query(f'max_over_time(ALERTS{{alertstate="firing", {others}}}[5m])'), []
        )

    def test_a_full_disk_and_a_bad_config(self) -> None:
        for volume in self.volumes:
            attempt("sh", "-c", 'cat /dev/zero >"$0"', volume / "filler")
        self.until("DiskFull", EMBER)
        for volume in self.volumes:
            (volume / "filler").unlink()
        self.until("DiskFull", set())
        self.hearth.edit("[allow]", "[alow]")
        self.until("NotReloaded", HEARTH)
        self.hearth.edit("[alow]", "[allow]")
        self.until("NotReloaded", set())

    def test_lost_replicas_and_a_restore(self) -> None:
        ember, backup = self.ember, self.work / "backup"
        self.spawn(self.work / "log", *self.bob, "tail", "G")
        run(PROGRAM, "backup", backup, "--config", ember.config)
        ember.stop(1, 2)
        self.until("Down", {7411, 7412})
        self.until("NotServing", {7410})
        ember.stop(0)
        self.until("NotServing", {7430})
        self.until("ServerUnreached", HEARTH)
        run("find", *self.volumes, "-mindepth", 1, "-delete")
        run(PROGRAM, "restore", backup, "--config", ember.config, "--replica", 0)
        ember.start()
        self.until("GroupsHeld", EMBER)
        run(PROGRAM, "server", "reopen", "--config", ember.config)
        for alert in "Down", "NotServing", "GroupsHeld", "ServerUnreached":
            self.until(alert, set())

    def test_a_group_that_has_used_its_share(self) -> None:
        run(*self.user("eve"), "group", "create", "Other", "--server", self.ember.hint)
        run(
            PROGRAM,
            "admin",
            "account",
            "exempt",
            run(*self.ada, "key", "show"),
            "--config",
            self.ember.config,
        )
        flood = ["sh", "-c", 'for _ in $(seq 5000); do "$@" || sleep 0.1; done', "sh"]
        self.spawn(self.work / "log", *flood, *self.ada, "send", "G", secrets.token_hex(30_000))
        self.until("GroupFull", EMBER)

    def test_clocks_that_leap(self) -> None:
        self.ember.stop(0, 1, 2)
        library = run("faketime", "-m", "now", "printenv", "LD_PRELOAD")
        self.ember.start(environment=f"LD_PRELOAD={library} FAKETIME=+30d DONT_FAKE_MONOTONIC=1")
        self.until("TimeUnconfirmed", EMBER)

    def test_repeated_elections(self) -> None:
        for _ in range(12):
            self.hearth.stop(0, 1, 2)
            self.hearth.start()
        self.until("Elections", HEARTH)
