"""View servers, and C clients that do all that docs/engines.md asks: they take the `views` of each token, and renew on `needs_token`."""
import kit
from kit import *


def start_view(cluster, n):
    servers = ",".join(f"127.0.0.1:76{it}0" for it in cluster.servers)
    it = start(f"view-{n}", [kit.BIN / cluster.program, "view", f"--cluster={servers}", f"--players={HOST}:{7700 + n}",
                             f"--admin=127.0.0.1:{7750 + n}", f"--secrets={kit.SECRETS}"])
    need("a view server is ready", within(10, lambda: get(7750 + n, "/readyz")[0] == 200))
    return it


def ticket(id, server=1):
    code, answer = get(7600 + 10 * server, "/v1/tokens", {"session": str(id)})
    return answer if code == 200 else None


class Viewer(Player):
    def __init__(self, id, first=None):
        self.id, self.ticket = id, first or ticket(id)
        super().__init__(self.ticket["token"])
        self.take_views()

    def take_views(self):
        kit.SDK.surefoot_client_set_view_servers(self.client, ",".join(self.ticket["views"]).encode())

    def frame(self):
        super().frame()
        if self.view.needs_token and (fresh := ticket(self.id)):
            self.ticket = fresh
            self.set_token(fresh["token"]), self.take_views()

    def seen(self, kind="neighbours"):
        """Each ID, with its x."""
        found, count = c.create_string_buffer(48 * 128), c.c_size_t()
        getattr(kit.SDK, "surefoot_client_" + kind)(self.client, self.now(), found, c.c_size_t(128), c.byref(count))
        return dict(struct.unpack_from("<Q8xd", found, 48 * n) for n in range(count.value))
