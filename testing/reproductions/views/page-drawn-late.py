"""A page is opened, and reads `performance.timeOrigin`. The machine's date then moves on by a minute while its monotonic
clock does not, as in a laptop's sleep on Linux or macOS. Only then does the player press Play.
Right: `poses().predicted` is the prediction of about 16 ms ago.

The control leaves the date alone. It needs libfaketime, which is given to Chromium only."""
import glob

import kit
from kit import *

BIN, DIR = begin()
library = need("libfaketime", glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1"))[0]
(DIR / "date").write_text("+0")
(DIR / "browser").write_text(f"""#!/bin/sh
LD_PRELOAD={library} FAKETIME_TIMESTAMP_FILE={DIR}/date FAKETIME_CACHE_DURATION=1 FAKETIME_FORCE_MONOTONIC_FIX=0 FAKETIME_DISABLE_SHM=1 NO_FAKE_STAT=1 FAKETIME_DONT_FAKE_MONOTONIC=1 exec chromium --no-zygote "$@"
""")
(DIR / "browser").chmod(0o755)
os.environ["CHROMIUM"] = f"{DIR}/browser"
kit.PAGE = """<script type="module">
import { Client } from './js/index.js';
performance.now();
await fetch('report', { method: 'POST', body: JSON.stringify({ status: 'menu', pause: 0 }) });
await new Promise((resolve) => setTimeout(resolve, 4000));
const client = new Client({ game: 'game.wasm', transport: 'websocket', ticket: async () => (await fetch('ticket')).json() });
client.steer({ forward: 1 });
setInterval(() => {
  const { status, confirmed, predicted } = client.latest;
  const behind = predicted?.tick - client.poses().predicted?.tick;
  fetch('report', { method: 'POST', body: JSON.stringify({ status, tick: confirmed?.tick, behind, pause: 0 }) });
}, 200);
</script>"""
router, player = home()
cluster = Cluster("surefoot", relays=1)
start_gateway(cluster, 0)
page = Page.__new__(Page)
in_background(lambda: within(30, lambda: getattr(page, "latest", None)) and (CONTROL or (DIR / "date").write_text("+60")))
page.__init__(cluster, player)
behind = sorted(time.sleep(0.5) or page.latest["behind"] for _ in range(20))
say(f"ticks by which the drawn pose trails the prediction: {behind}")
verdict([f"the player is drawn {behind[10] * 10} ms behind its prediction"] * (behind[10] > 10), "the prediction is drawn")
