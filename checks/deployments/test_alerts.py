"""The metrics of real processes, and packaging/alerts.yml, as `promtool` judges them."""

import json
import re

import yaml  # type: ignore[import-untyped]
from stage import PACKAGING, PROGRAM, Server, Stage, eventually, fetch, run

RULES = PACKAGING / "alerts.yml"


def page(port: int = 7410) -> str:
    return fetch(f"http://127.0.0.1:{port}/metrics") or ""


def samples(port: int = 7410) -> dict[str, float]:
    lines = re.findall(r"^(\w.*) (\S+)$", page(port), re.MULTILINE)
    return {series: float(value) for series, value in lines}


class Alerts(Stage):
    def setUp(self) -> None:
        super().setUp()
        self.server, self.ada = Server(self, "ember", 7400), self.user("ada")
        self.server.start()
        run(*self.ada, "group", "create", "G", "--server", self.server.hint)

    def assert_firing(self, *alerts: str) -> None:
        """Which would fire if replica 0 stayed as it is for two hours."""
        found = samples()
        found['up{job="guildhall"}'] = len(found) > 0
        test = {
            "interval": "1m",
            "input_series": [{"series": it, "values": f"{found[it]:f}+0x120"} for it in found],
            "promql_expr_test": [
                {
                    "expr": 'group by (alertname) (ALERTS{alertstate="firing"})',
                    "eval_time": "2h",
                    "exp_samples": [
                        {"labels": f'{{alertname="Guildhall{it}"}}', "value": 1} for it in alerts
                    ],
                }
            ],
        }
        file = self.work / "test.json"
        file.write_text(json.dumps({"rule_files": [str(RULES)], "tests": [test]}))
        run("promtool", "test", "rules", file)

    def test_every_metric_has_help_and_every_rule_has_its_metrics(self) -> None:
        with self.server.config.open("a") as config:
            config.write('[[front]]\naddress = "127.0.0.1:7420"\noperator = "127.0.0.1:7430"\n')
        self.spawn(self.server.log, PROGRAM, "serve", "--config", self.server.config, "--front", 0)
        self.assertEqual(self.server.status("--wait", "60s").returncode, 0)
        link = run(*self.ada, "invite", "create", "G")
        for name in "bob", "eve":
            run(*self.user(name), "join", link, "--as", name)
            run(*self.user(name), "send", "G", "hello")
        commits = run(*self.ada, "--json", "history", "G").count('"position":')
        eventually("all are counted", lambda: samples()["guildhall_commits_total"] == commits)
        ports, joins = (
            (7410, 7411, 7412, 7430),
            'guildhall_request_duration_seconds_count{kind="join"}',
        )
        self.assertGreaterEqual(sum(samples(port).get(joins, 0) for port in ports), 2)

        for port in ports:
            (self.work / "page").write_text(page(port))
            run("sh", "-c", 'promtool check metrics <"$0"', self.work / "page")
        run("promtool", "check", "rules", RULES)
        names = {series.split("{")[0] for port in ports for series in samples(port)}
        for rule in yaml.safe_load(RULES.read_text())["groups"][0]["rules"]:
            for name in re.findall(r"(?:guildhall|process)_\w+", rule["expr"]):
                self.assertIn(name, names)

    def test_alerts_fire_for_real_faults_and_for_nothing_else(self) -> None:
        server, backup = self.server, self.work / "backup"
        self.assert_firing()
        run(PROGRAM, "backup", backup, "--config", server.config)
        server.stop(1, 2)
        eventually("it has no quorum", lambda: samples()["guildhall_serving"] == 0)
        self.assert_firing("NotServing")
        server.stop(0)
        self.assert_firing("Down")
        (server.directory / "data").rename(self.work / "lost")
        run(PROGRAM, "restore", backup, "--config", server.config, "--replica", 0)
        server.start()
        server.edit("[allow]", "[alow]")
        eventually("it reads the config", lambda: samples()["guildhall_config_not_reloaded"])
        self.assert_firing("GroupsHeld", "NotReloaded")
