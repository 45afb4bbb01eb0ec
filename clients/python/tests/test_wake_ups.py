"""Wake-ups, through a push service on loopback."""

import asyncio
import ssl
import subprocess
import tempfile
import unittest
from pathlib import Path

from guildhall import Client, GuildhallError, History, Keys, Storage, Tail, View, Watch
from server import server

CERTIFY = (
    "openssl req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out cert.pem -subj /CN=127.0.0.1 "
    "-addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
)


class WakeUps(unittest.IsolatedAsyncioTestCase):
    async def test_a_message_brings_an_empty_push(self) -> None:
        await self.enterAsyncContext(asyncio.timeout(600))
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        subprocess.run(CERTIFY.split(), cwd=directory, check=True, capture_output=True)
        tls, pushes = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), asyncio.Queue[bytes]()
        tls.load_cert_chain(directory / "cert.pem", directory / "key.pem")

        async def take(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            pushes.put_nowait(await reader.readuntil(b"\r\n\r\n"))
            writer.write(b"HTTP/1.1 201 Created\r\ncontent-length: 0\r\n\r\n")
            writer.close()

        service = await asyncio.start_server(take, "127.0.0.1", 0, ssl=tls)
        self.addCleanup(service.close)
        host = f"127.0.0.1:{service.sockets[0].getsockname()[1]}"
        hint = self.enterContext(server(push=(host, directory / "cert.pem"))).hint
        owner, client = Client(Keys.generate(), "Olga"), Client(Keys.generate(), "Ada", home=hint)
        hall = await owner.found(hint, "Hall", History.FULL, Storage.file(f"{directory}/olga"))
        await client.register("ada")
        link, storage = await hall.invite(), Storage.file(f"{directory}/ada")
        session = await client.join(link, storage, View(tail=Tail.MESSAGES))
        await session.stop()

        self.assertEqual(len(await client.push_key()), 65)
        with self.assertRaises(GuildhallError.Invalid):
            await client.wake_for("", [Watch(group=session.group(), streams=["no id"])])
        watch = Watch(group=session.group(), streams=[hall.id()])
        await client.wake_for(f"https://{host}/phone", [watch])
        await hall.outbox().add_text("one", hall.id(), "hello")
        push = await pushes.get()
        self.assertTrue(push.startswith(b"POST /phone "), push)
        self.assertIn(b"content-length: 0\r\n", push.lower())
