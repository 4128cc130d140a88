"""A cluster from `bucketbound dev`, with each node restarted behind a proxy for its peers and another for the bucket."""

import asyncio
import contextlib
import json
import os
import re
import shutil
import signal
import socket
import struct
import subprocess
import time
import urllib.request
from pathlib import Path

from client import LOST, Session
from proxy import Proxy

NETLINK_SOCK_DIAG, SOCK_DIAG_BY_FAMILY = 4, 20


class Node:
    def __init__(self, cluster, number, described):
        self.cluster, self.number, self.process = cluster, number, None
        self.sql, peer = f"{cluster.host}:{7100 + number}", f"{cluster.host}:{7200 + number}"
        self.peers = Proxy(f"{cluster.host}:{7300 + number}", peer, cluster.caller)
        self.bucket = Proxy(f"{cluster.host}:{7400 + number}", cluster.bucket_address)
        self.cache, self.log = Path(described["cache_dir"]), cluster.directory / f"audited-{number}.log"
        self.argv = [*described["argv"], "--advertise", self.peers.address if cluster.proxies_peers else peer]
        self.argv[self.argv.index("--listen") + 1] = self.sql
        self.argv[self.argv.index("--peer-listen") + 1] = peer
        self.env = {**os.environ, **described["env"], "AWS_ENDPOINT_URL": f"http://{self.bucket.address}"}

    async def start(self):
        await self.bucket.listen()
        await self.peers.listen()
        with open(self.log, "a") as log:
            self.process = subprocess.Popen(self.argv, env=self.env, stdout=log, stderr=log)

    async def ready(self):
        async with asyncio.timeout(40):
            while True:
                assert self.process.poll() is None, f"node {self.number} exited with status {self.process.returncode}"
                with contextlib.suppress(*LOST):
                    return (await Session.open(self.sql)).close()
                await asyncio.sleep(0.1)

    async def stop(self, how=signal.SIGKILL):
        if (status := self.process.poll()) is not None:
            self.cluster.troubles.append(f"node {self.number} exited by itself with status {status}")
        self.process.send_signal(how)
        deadline = time.monotonic() + 30
        while self.process.poll() is None:
            if time.monotonic() > deadline:
                self.cluster.troubles.append(f"node {self.number} outlived SIGTERM by 30 s")
                self.process.kill()
                deadline += 30
            await asyncio.sleep(0.01)
        self.peers.refuse()

    def confine(self, cores):
        for thread in os.listdir(f"/proc/{self.process.pid}/task"):
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread), cores)

    def wipe(self):
        shutil.rmtree(self.cache, ignore_errors=True)


class Cluster:
    def __init__(self, binary, directory, proxies_peers, bucket_flags=()):
        self.bucket_flags = bucket_flags
        self.binary, self.directory, self.proxies_peers = binary, directory, proxies_peers
        self.nodes, self.troubles, self.dev, self.bucket = [], [], None, None
        # An address of our own, so that nobody else takes a port while its node is down.
        self.host = f"127.77.{os.getpid() // 250 % 250}.{os.getpid() % 250 + 1}"
        self.bucket_address = f"{self.host}:7000"

    async def start(self, count, node_flags):
        """Lets `dev` make the cluster and say how to start a node, then takes the processes over."""
        command = [self.binary, "dev", "--nodes", str(count), "--dir", self.directory, "--port", str(free_ports(count))]
        self.dev = subprocess.Popen([*command, "--", *node_flags], stdout=subprocess.DEVNULL)
        description = self.directory / "cluster.json"
        while not description.exists():
            assert self.dev.poll() is None, "dev did not start"
            await asyncio.sleep(0.1)
        described = json.loads(description.read_text())["nodes"]
        self.dev.terminate()
        self.dev.wait()
        self.start_bucket()
        self.nodes = [Node(self, number, node) for number, node in enumerate(described)]
        await self.start_nodes()

    def start_bucket(self):
        command = [self.binary, "bucket", "--listen", self.bucket_address, "--dir", self.directory / "bucket"]
        with open(self.directory / "audited-bucket.log", "a") as log:
            self.bucket = subprocess.Popen([*command, "--threads", "4", *self.bucket_flags], stdout=log, stderr=log)

    def kill_bucket(self):
        self.bucket.kill()
        self.bucket.wait()

    async def start_nodes(self):
        await asyncio.gather(*(node.start() for node in self.nodes))
        await asyncio.gather(*(node.ready() for node in self.nodes))

    async def kill_nodes(self):
        await asyncio.gather(*(node.stop() for node in self.nodes))

    @contextlib.contextmanager
    def starved(self):
        cores = sorted(os.sched_getaffinity(0))
        for node in self.nodes:
            node.confine([cores[node.number % len(cores)]])
        yield
        for node in self.nodes:
            node.confine(cores)

    def caller(self, near, far):
        """Which node made the connection between these addresses."""
        host, port = far.split(":")
        with contextlib.suppress(OSError):
            name = f"socket:[{near and socket_inode(near, (host, int(port)))}]"
            return next((node.number for node in self.nodes if name in open_files(node.process.pid)), None)
        return None

    def tool(self, *arguments):
        node = self.nodes[0]
        bucket = node.argv[node.argv.index("--bucket") + 1]
        env = {**node.env, "AWS_ENDPOINT_URL": f"http://{self.bucket_address}"}
        command = [self.binary, *arguments, "--bucket", bucket]
        return subprocess.run(command, env=env, capture_output=True, text=True, timeout=120, check=False)

    def statuses(self):
        """What `status` says of each node that answers."""
        said = {node["address"]: node["status"] for node in json.loads(self.tool("status", "--json").stdout)["nodes"]}
        return {node: said[node.peers.address] for node in self.nodes if said.get(node.peers.address)}

    def request(self, method, path, body=None):
        request = urllib.request.Request(f"http://{self.bucket_address}/{path}", body, method=method)
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=30) as reply:
            return reply.read()

    async def squeeze(self, **capacity):
        """With no limits, gives the bucket back those that it started with."""
        await asyncio.to_thread(self.request, "PUT", "_faults", json.dumps({"capacity": capacity}).encode())

    def verify(self, draws):
        """What `verify` says of the stopped cluster, and then of the same with one bit of a large object changed."""

        def verdict():
            done = self.tool("verify")
            return {"status": done.returncode, "output": (done.stdout + done.stderr)[-4000:]}

        sound, argv = verdict(), self.nodes[0].argv
        bucket = argv[argv.index("--bucket") + 1].split("/")[2]
        listed = re.findall(r"<Key>(.*?)</Key>.*?<Size>(\d+)<", self.request("GET", f"{bucket}?list-type=2").decode())
        key, _ = draws.choice(sorted(listed, key=lambda entry: -int(entry[1]))[:20])
        damaged = bytearray(original := self.request("GET", f"{bucket}/{key}"))
        damaged[draws.randrange(len(damaged))] ^= 1
        self.request("PUT", f"{bucket}/{key}", bytes(damaged))
        found = {"sound": sound, "damaged": verdict() | {"key": key.split("/", 1)[1]}}
        self.request("PUT", f"{bucket}/{key}", original)
        return found

    def fences(self):
        lines = (f"{node.log.name}: {line}" for node in self.nodes for line in node.log.read_text().splitlines())
        return {line for line in lines if re.search(r": fenced\b", line)}

    def panics(self):
        logs = self.directory.glob("audited-*.log")
        return [f"{log.name}: {line}" for log in logs for line in log.read_text().splitlines() if "panicked" in line]

    def close(self):
        if self.dev:
            self.dev.terminate()
        for process in filter(None, [self.bucket, *(node.process for node in self.nodes)]):
            process.kill()
            process.wait()


def free_ports(count):
    for first in range(20_000 + os.getpid() % 500 * 16, 32_000, 16):
        with contextlib.suppress(OSError), contextlib.ExitStack() as sockets:
            for port in range(first, first + count):
                sockets.enter_context(socket.socket()).bind(("127.0.0.1", port))
            return first
    raise OSError("no free ports")


def socket_inode(near, far):
    """Asks Linux about one TCP socket (sock_diag). Reading /proc/net/tcp instead takes seconds on a busy machine."""
    ends = struct.pack("!HH16s16s", near[1], far[1], socket.inet_aton(near[0]), socket.inet_aton(far[0]))
    request = struct.pack("=BBxxi36sIii", socket.AF_INET, socket.IPPROTO_TCP, -1, ends, 0, -1, -1)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, NETLINK_SOCK_DIAG) as kernel:
        kernel.send(struct.pack("=IHHII", 16 + len(request), SOCK_DIAG_BY_FAMILY, 1, 0, 0) + request)
        reply = kernel.recv(4096)
    return struct.unpack_from("=I", reply, 84)[0] if reply[4] == SOCK_DIAG_BY_FAMILY else None


def open_files(pid):
    for entry in os.listdir(f"/proc/{pid}/fd") if os.path.exists(f"/proc/{pid}") else []:
        with contextlib.suppress(OSError):
            yield os.readlink(f"/proc/{pid}/fd/{entry}")
