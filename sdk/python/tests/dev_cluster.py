"""Real nodes for tests. The program is SHIFTKV_PROGRAM, or shiftkv on PATH."""

import contextlib
import json
import os
import random
import signal
import socket
import subprocess
import tempfile
import time
from pathlib import Path

PROGRAM = os.environ.get("SHIFTKV_PROGRAM", "shiftkv")
PORTS_PER_NODE = 3


def wait_until(is_satisfied, description):
    deadline = time.monotonic() + 60
    while not is_satisfied():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout while waiting for {description}")
        time.sleep(0.02)


def find_free_ports(port_count):
    """Return the first of port_count consecutive ports, below the ephemeral range."""
    while True:
        base_port = random.randrange(10000, 30000)
        with contextlib.ExitStack() as sockets, contextlib.suppress(OSError):
            for port in range(base_port, base_port + port_count):
                sockets.enter_context(socket.create_server(("127.0.0.1", port)))
            return base_port


class DevCluster:
    def __init__(self, cluster_file):
        self.cluster_file = cluster_file
        document = json.loads(cluster_file.read_text())
        self.token, self.cluster_id, self.nodes = document["token"], document["cluster_id"], document["nodes"]
        self.urls = [node["url"] for node in self.nodes]

    def run_command(self, *arguments):
        return subprocess.check_output([PROGRAM, *arguments, "--cluster", self.cluster_file], text=True).strip()

    @contextlib.contextmanager
    def pause_node(self, node_index):
        """The kernel still accepts the node's connections, so a request to it hangs."""
        os.kill(self.nodes[node_index]["pid"], signal.SIGSTOP)
        try:
            yield
        finally:
            os.kill(self.nodes[node_index]["pid"], signal.SIGCONT)


@contextlib.contextmanager
def start_cluster(node_count=3):
    with tempfile.TemporaryDirectory() as data_directory:
        base_port = find_free_ports(node_count * PORTS_PER_NODE)
        command = [PROGRAM, "dev", f"--nodes={node_count}", f"--data-dir={data_directory}", f"--base-port={base_port}"]
        cluster_file = Path(data_directory, "cluster.json")
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
            try:
                wait_until(lambda: cluster_file.exists() or process.poll() is not None, cluster_file)
                yield DevCluster(cluster_file)
            finally:
                process.terminate()
