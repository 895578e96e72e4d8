"""`cat old.crt new.crt > ca.crt`, as for a change of authority, where old.crt lacks its last newline.

Right is that the file is refused, or that both are trusted. With --control, the newline is there.
"""

import http.server
import ssl
import subprocess
import threading

from kit import Bug, NotReached, main, sh


def check(cluster, control):
    new = "openssl req -x509 -newkey rsa:2048 -nodes -days 3 2>/dev/null"
    sh(f"""set -e; cd {cluster.dir}; {cluster.binaries}/surefoot secrets secrets.toml
        for it in old new; do {new} -subj /CN=$it -keyout $it.key -out $it.crt; done
        {new} -subj /CN=s -keyout s.key -out s.crt -CA new.crt -CAkey new.key \
            -addext basicConstraints=CA:FALSE -addext subjectAltName=IP:127.0.0.1
        {{ head -c -{int(not control)} old.crt; cat new.crt; }} > ca.crt""")
    server, tls = http.server.HTTPServer(("127.0.0.1", 7600), http.server.BaseHTTPRequestHandler), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(cluster.dir / "s.crt", cluster.dir / "s.key")
    server.socket = tls.wrap_socket(server.socket, server_side=True)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    flags = ["--cluster=127.0.0.1:7600", f"--secrets={cluster.secrets}", f"--ca={cluster.dir}/ca.crt"]
    text = subprocess.run([cluster.binaries / "surefoot", "status", *flags], capture_output=True, text=True, check=False).stderr.strip()
    if "UnknownIssuer" in text:
        raise Bug(f"the file was taken, without its second authority: {text}")
    if "501" not in text and "ca.crt" not in text:
        raise NotReached(text)


main(check)
