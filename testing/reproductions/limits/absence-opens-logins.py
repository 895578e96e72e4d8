"""A cluster stays closed far below what it can carry, and then admits several times as many while a server is away.

Four servers of Skyreach have 4, 1, 1 and 1 workers, and `node.saved` is $SAVED, disk. The lab offers 20,000 bundled players within 8 s, and logins close.
At 20 s the large server crashes, and is back after 4 s. docs/internals/overload.md says that "the rest admit as many as the whole cluster did".
The script allows half as many again. The control has no fault. It needs 12 free cores, and a real disk under $TMPDIR.
It shows only in some runs.
"""
import json
import os
import subprocess

import kit

SECONDS = 31


def run(control):
    kit.need("12 cores", len(kit.CORES) >= 12)
    scenario = f'name = "full"\nduration_s = {SECONDS}\n[[population]]\nname = "players"\nshare = 1.0\njoin_s = [0, 8]\n'
    fault = '[[fault]]\nat_s = 20\naction = "kill"\ntarget = "busiest"\nfor_s = 4\n'
    (kit.DIR / "full.toml").write_text(scenario + fault * (not control))
    command = [kit.BIN / "surefoot-lab", "trial", kit.DIR / "full.toml", "--sessions=20000", "--servers=4", "--workers=1", "--more-in-first=3",
               f"--saved={os.getenv('SAVED', 'disk')}", "--bundled", "--lean=0.9", "--replay=predicted", "--rigour=safety", "--quiet", f"--report={kit.DIR}/full.json"]
    with open(kit.DIR / "lab.log", "w") as log:
        subprocess.call(command, stdout=log, stderr=log, env={**os.environ, "TMPDIR": str(kit.DIR)})
    report = json.loads((kit.DIR / "full.json").read_text())
    players = [it["sessions"] for it in report["seconds"][:SECONDS]]
    kit.say("players, each 2 s:", players[::2])
    kit.say("on time, %:", [round(100 * (it["on_time_share"] or 0)) for it in report["seconds"][:SECONDS:2]])
    kit.say("the busiest worker, %:", [it["most_busy_percent"] for it in report["cluster_seconds"][:SECONDS:2]])
    before, after = players[19], max(players)
    kit.need("a cluster that has closed before the crash", before < 1.15 * players[14] and report["joins_refused"] > 1_000)
    return [f"the whole cluster had closed at {before} players, and it now has {after}"] * (after > 1.5 * before)


kit.main(run)
