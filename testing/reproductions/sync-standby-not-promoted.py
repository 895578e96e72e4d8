"""The primary's machine loses its standbys for 3 s, and then dies. A vacuum is writing WAL at that time.
Both standbys are synchronous, and have every confirmed commit. Right: one is promoted, and logins go on.

With --control there is no vacuum.
"""

import re
import shutil
import subprocess
import time

from kit import ROOT, STORE, Cluster, cluster, command, ip, main, need, sh, within

DATABASES = [91, 92, 93]


class PatroniCluster(Cluster):
    """Follows docs/operate/store.md. Only addresses, paths and the use of memory differ from the shipped settings."""

    def start(self, host: int) -> None:
        if host != STORE:
            return super().start(host)
        new = "openssl req -x509 -newkey rsa:2048 -nodes -days 30 2>/dev/null"
        sh(f"cd {self.work}; {new} -subj /CN=store-ca -keyout ca.key -out ca.crt")
        for it in DATABASES:
            sh(f"""set -e; install -d -o postgres -m 700 {self.work}/disk-{it}; cd {self.work}/disk-{it}
                {new} -subj /CN=postgres-{it} -keyout tls.key -out tls.crt -CA ../ca.crt -CAkey ../ca.key \
                    -addext basicConstraints=CA:FALSE -addext subjectAltName=IP:{ip(it)}; chown postgres tls.*""")
            self.start_patroni(it)
        count = "select count(*) from pg_stat_replication where sync_state = 'sync'"
        [self.primary] = need("two synchronous standbys", within(90, lambda: [it for it in DATABASES if self.sql(it, count, "postgres") == "2"]))
        for it in ["create user surefoot password 'secret'", "create database surefoot owner surefoot"]:
            self.sql(self.primary, it, "postgres")
        self.secrets.write_text(self.secrets.read_text() + '\nstore_password = "secret"\n')
        self.settings |= {"store.url": f"postgres://surefoot@{','.join(map(ip, DATABASES))}/surefoot", "store.ca": self.work / "ca.crt"}

    def start_patroni(self, host: int) -> None:
        home, text = self.data(host).parent, (ROOT / "deploy/postgres/patroni.yml").read_text()
        text = re.sub(r"hosts: \[.*\]", f"hosts: [{ip(cluster.ETCD[0])}:2379]", text).replace("/tmp/pgpass", f"{home}/pgpass")
        text = text.replace("/var/lib/postgresql/surefoot", f"{home}/data").replace("/etc/patroni/tls", str(home))
        (home / "patroni.yml").write_text(text.replace("1GB", "32MB\n    dynamic_shared_memory_type: mmap"))
        variables = [f"PATRONI_NAME=postgres-{host}", f"PATRONI_POSTGRESQL_CONNECT_ADDRESS={ip(host)}:5432"]
        variables += [f"PATRONI_RESTAPI_CONNECT_ADDRESS={ip(host)}:8008", f"HOME={home}"]
        variables += [f"PATRONI_{it}_PASSWORD=secret" for it in ["SUPERUSER", "REPLICATION", "RESTAPI"]]
        user = ["setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups"]
        self.nodes[host] = self.spawn(host, [*user, "env", "-C", home, *variables, shutil.which("patroni"), home / "patroni.yml"])

    def sql(self, host: int, text: str, database: str = "surefoot") -> str:
        url = f"postgres://postgres:secret@{ip(host)}/{database}?connect_timeout=2&options=-csynchronous_commit%3Dlocal"
        return subprocess.run([f"{cluster.POSTGRES}/psql", "-Atc", text, url], capture_output=True, text=True, check=False).stdout.strip()


def check(c: PatroniCluster, is_control: bool) -> tuple[bool, str]:
    old = c.primary
    standbys = [it for it in DATABASES if it != old]
    need("the store is ready", within(40, lambda: c.status(1).get("store", {}).get("health") == "ready"))
    c.must(1, "POST", "/v1/commands", [command(it, 1, it) for it in range(1000, 4000)])
    need("the players are saved", within(20, lambda: c.sql(old, "select count(*) from surefoot.players") == "3000"))
    c.sql(old, "checkpoint")
    c.cut([old], standbys)
    if not is_control:
        c.sql(old, "vacuum surefoot.players")
    time.sleep(3)
    # Patroni detaches the PostgreSQL that it starts.
    postmaster = (c.data(old) / "postmaster.pid").read_text().split()[0]
    c.kill(old)
    sh(f"kill -QUIT {postmaster}")
    listed = subprocess.check_output(["etcdctl", f"--endpoints={ip(cluster.ETCD[0])}:2379", "get", "--print-value-only", "/service/surefoot/sync"], text=True)
    need(f"both standbys in patroni's list {listed.strip()}", all(f"postgres-{it}" in listed for it in standbys))
    if within(60, lambda: c.attempt(1, "GET", "/v1/players/1000", timeout=2)[0] == 200):
        return True, "a standby was promoted"
    lines = [it[24:] for it in c.log(standbys[0]).splitlines() if "INFO" in it]
    return False, f"after 60 s no offline player could be read. A standby logs {lines[-2:]}"


main(check, kind=PatroniCluster)
