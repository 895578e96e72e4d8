"""Delay between the test's own namespaces. Not every kernel has netem, so it uses vde-switch and vde-wirefilter.
A line is two tap devices in the routing namespace, and `ip rule` sends chosen traffic down it."""
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sh = lambda command: subprocess.check_call(command, shell=True)
ip = lambda host: f"198.18.{host}.2"


class Line:
    count = 0

    def __init__(self, work):
        n = self.n = Line.count = Line.count + 1
        at = tempfile.mkdtemp(dir=work)
        sh(f"""set -e; for it in a b; do ip tuntap add mode tap line{n}$it; ip link set line{n}$it txqueuelen 20000 up; done
            ip link set line{n}b address 02:00:00:00:00:{n:02x}; sysctl -qw net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.line{n}b.rp_filter=0 net.unix.max_dgram_qlen=10000
            ip neigh add 198.19.0.{n} lladdr 02:00:00:00:00:{n:02x} dev line{n}a; ip route add default via 198.19.0.{n} dev line{n}a onlink table {n}
            vde_switch --daemon --hub --tap line{n}a --sock {at}/hub </dev/null >{at}/log 2>&1; sleep 0.2""")
        self.filter = subprocess.Popen(["wirefilter", "-v", f"{at}/hub:tap://line{n}b", "-M", f"{at}/control"], stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        time.sleep(0.3)
        self.control = socket.socket(socket.AF_UNIX)
        self.control.connect(f"{at}/control")
        self.prompt()

    def prompt(self):
        while not self.control.recv(4096).endswith(b"$ "):
            pass

    def set(self, ms, jitter=0, reorder=False, dup=0, loss=0):
        """`ms` is one way."""
        for word in f"delay {ms}+{jitter}", f"fifo {int(not reorder)}", f"dup {dup}", f"loss {loss}":
            self.control.sendall(f"{word}\n".encode()), self.prompt()
        return self

    def carry(self, side, other, both_ways=True, only=""):
        pairs = {(a, b) for a in side for b in other if a != b}
        pairs |= {(b, a) for a, b in pairs if both_ways}
        rules = [f"from {ip(a)} to {ip(b)} iif host{a} {f'ipproto {only}' * bool(only)} lookup {self.n}" for a, b in pairs]
        change = lambda verb: subprocess.run(["ip", "-batch", "-"], input="".join(f"rule {verb} {it}\n" for it in rules), text=True, check=True)
        change("add")
        return lambda: change("del")


def watch(c, source, target):
    """Measures the path with probes of its own, so that a congested line is not taken for a bug. Returns a function that reports."""
    listen = "import socket,time\ns=socket.socket(2,2);s.bind(('',9999))\nwhile 1:n,t=s.recv(99).split();print(int(n),time.monotonic()-float(t),flush=True)"
    send = f"import socket,time\ns=socket.socket(2,2);time.sleep(.5)\nfor n in range(9999):s.sendto(b'%d %f'%(n,time.monotonic()),('{ip(target)}',9999));time.sleep(.05)"
    out = tempfile.NamedTemporaryFile(dir=c.secrets.parent)  # noqa: SIM115 - `report` reads it
    c.spawn(target, [sys.executable, "-c", listen], stdout=out), c.spawn(source, [sys.executable, "-c", send])

    def report():
        got = {int(n): float(t) * 1000 for n, t in map(str.split, Path(out.name).read_text().splitlines())}
        ms = sorted(got.values())
        c.say(f"probes from {source} to {target}: {len(got)} of {max(got) + 1} came, after {ms[len(ms) // 2]:.0f} ms at the median and {ms[-1]:.0f} ms at most")
    return report
