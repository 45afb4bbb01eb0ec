"""The pods of packaging/kubernetes.yaml, with this file standing in for the kubelet and for DNS.

Each pod has its own address, and the manifest's arguments, user, read-only config and probe. The
balancer is a name for the ready fronts. No image, limit or network policy is used.
"""

import itertools
import os
import shutil
import ssl
import unittest
from pathlib import Path

import yaml  # type: ignore[import-untyped]
from stage import (
    PACKAGING,
    PROGRAM,
    Names,
    Stage,
    attempt,
    eventually,
    fetch,
    make_certificate,
    run,
)

OBJECTS = {
    (it["kind"], it["metadata"]["name"]): it
    for it in yaml.safe_load_all((PACKAGING / "kubernetes.yaml").read_text())
}
NODE = "10.42.0.1"
HOSTS = itertools.count(2)


class Pod:
    def __init__(self, stage: "Kubernetes", owner: str, index: int) -> None:
        spec = OBJECTS["StatefulSet", owner]["spec"]
        pod, host = spec["template"]["spec"], next(HOSTS)
        (self.container,), security = pod["containers"], pod["securityContext"]
        self.name, self.address = f"{owner}-{index}.{spec['serviceName']}", f"10.42.0.{host}"
        service = OBJECTS["Service", spec["serviceName"]]["spec"]
        self.is_always_published = service.get("publishNotReadyAddresses", False)
        self.was_ready = False
        stage.give(security["fsGroup"], pod["volumes"][0]["projected"]["defaultMode"])

        sandbox = stage.spawn(stage.log, "unshare", "--net", "sleep", "infinity").pid
        eventually("a network", lambda: Path(f"/proc/{sandbox}/comm").read_text() == "sleep\n")
        inside = f"nsenter --net --target {sandbox}"
        for line in (
            f"ip link add pod{host} up master pods type veth peer name eth0 netns {sandbox}",
            f"{inside} ip address add {self.address}/24 dev eth0",
            f"{inside} ip link set lo up",
            f"{inside} ip link set eth0 up",
            f"{inside} ip route add default via {NODE}",
        ):
            run(*line.split())
        user = "setpriv --reuid {runAsUser} --regid {runAsGroup} --groups {fsGroup}"
        self.program = [*inside.split(), *user.format(**security).split(), "env", "-C"]
        self.program += [str(stage.mounted), "TOKIO_WORKER_THREADS=2", str(stage.program)]
        arguments = [it.replace("$(INDEX)", str(index)) for it in self.container["args"]]
        self.process = stage.spawn(stage.log, *self.program, *arguments)

    def port(self, name: str) -> int:
        return next(it["containerPort"] for it in self.container["ports"] if it["name"] == name)

    def is_ready(self) -> bool:
        probe = self.container["readinessProbe"]["httpGet"]
        url = f"http://{self.address}:{self.port(probe['port'])}{probe['path']}"
        self.was_ready = fetch(url) is not None
        return self.was_ready


class Files(unittest.TestCase):
    def test_no_rolling_update_stops_a_replica_while_another_is_down(self) -> None:
        strategy = OBJECTS["StatefulSet", "guildhall"]["spec"].get("updateStrategy")
        self.assertEqual(strategy, {"type": "OnDelete"})

    def test_the_image_has_the_root_certificates_that_pushes_need(self) -> None:
        last_stage = (PACKAGING / "Containerfile").read_text().rsplit("\nFROM ", 1)[1]
        self.assertRegex(last_stage, r"apt-get install .* ca-certificates")


class Kubernetes(Stage):
    def setUp(self) -> None:
        super().setUp()
        self.pods: dict[tuple[str, int], Pod] = {}
        self.log, self.program = self.work / "log", self.work / "guildhall"
        self.files, self.mounted, self.data = (self.work / it for it in ("files", "etc", "data"))
        self.work.chmod(0o755)
        for directory in self.files, self.mounted, self.data:
            directory.mkdir()
        self.program.touch()
        self.mount("--bind", PROGRAM, self.program)
        self.mount("--bind", "-o", "ro", self.files, self.mounted)
        run(PROGRAM, "server", "init", self.work / "new", "--name", "ember")
        shutil.copy(self.work / "new/server.key", self.files)
        self.project("nobody")
        run(*"ip link add pods up address 02:00:00:00:00:01 type bridge".split())
        run(*f"ip address add {NODE}/24 dev pods".split())
        Names(self, self.find)

    def project(self, allowed: str) -> None:
        """Writes the config, and a new certificate."""
        config = OBJECTS["ConfigMap", "guildhall"]["data"]["guildhall.toml"]
        config = config.replace("/var/lib/guildhall", str(self.data)).replace("nobody", allowed)
        (self.files / "guildhall.toml").write_text(config)
        make_certificate(self.files / "tls.crt", self.files / "tls.key")

    def give(self, group: int, mode: int) -> None:
        """What `fsGroup` does to the volumes."""
        for path in self.data, *self.files.iterdir():
            os.chown(path, 0, group)
            path.chmod(0o2770 if path.is_dir() else mode | 0o440)

    def fronts(self) -> list[Pod]:
        return [pod for (owner, _), pod in list(self.pods.items()) if owner == "guildhall-front"]

    def find(self, name: str) -> list[str]:
        named = [pod for pod in list(self.pods.values()) if pod.name == name]
        pods = self.fronts() if name == "chat.example.org" else named
        return [pod.address for pod in pods if pod.was_ready or pod.is_always_published]

    def test_it_begins_reloads_and_is_rolled_to_new_addresses(self) -> None:
        for owner, index in itertools.product(("guildhall-front", "guildhall"), range(3)):
            pod = self.pods[owner, index] = Pod(self, owner, index)
            if OBJECTS["StatefulSet", owner]["spec"].get("podManagementPolicy") != "Parallel":
                eventually("the pod before is ready", pod.is_ready)
        first = self.pods["guildhall", 0].program
        begin = [*first, "server", "begin", "--replica", "0"]
        eventually("it begins", lambda: attempt(*begin).returncode == 0)
        for pod in self.pods.values():
            eventually(f"{pod.name} is ready", pod.is_ready)
        run(*first, "status", "--replica", 0, "--wait", "60s")
        ada = self.user("ada")
        found = [*ada, "group", "create", "G", "--server", run(*first, "server", "show")]
        self.assertIn("[allow]", attempt(*found).stderr)

        def all_serve(certificate: str) -> bool:
            listeners = [(pod.address, pod.port("web")) for pod in self.fronts()]
            return all(ssl.get_server_certificate(it) == certificate for it in listeners)

        self.project("anyone")
        renewed = (self.files / "tls.crt").read_text()
        eventually("the allow list is reloaded", lambda: attempt(*found).returncode == 0)
        eventually("the certificate is reloaded", lambda: all_serve(renewed))
        make_certificate(self.files / "tls.crt", self.work / "another.key")
        status = [*self.fronts()[0].program, "status", "--front", "0"]
        eventually("a wrong pair is named", lambda: "not a usable pair" in run(*status))
        self.assertTrue(all_serve(renewed))
        self.project("anyone")
        config = self.files / "guildhall.toml"
        config.write_text(config.read_text().replace("8443", "9443"))
        eventually("a new listener is named", lambda: "needs a restart" in run(*status))
        self.project("anyone")

        for place in reversed(list(self.pods)):
            self.pods[place].was_ready = False
            self.pods[place].process.terminate()
            self.assertEqual(self.pods.pop(place).process.wait(), 0)
            run(*ada, "send", "G", "hello")
            pod = self.pods[place] = Pod(self, *place)
            eventually(f"{pod.name} is ready again", pod.is_ready)
        self.assertEqual(run(*ada, "history", "G").count("hello"), len(self.pods))
