"""The migration crashes on one player as an old backup has it. The operator then restores a sound backup. With --control nothing crashes."""
from kit import *


def check(cl, control):
    old, new = cl.build("v1"), cl.build("v2", VERSION=2, CRASH_AT=78 if control else 77)
    cl.open(old, servers=4)
    for id, dx in ((1, 77), (2, -70)):
        cl.send(5, id, dx); cl.visit(old, range(1, 11)); cl.until_all_are_stored()
        cl.cli("backup", cl.dir / f"{id}.jsonl")
    cl.patch(new); cl.installed = new; cl.until_protected(); time.sleep(2)
    cl.cli("restore", cl.dir / "1.jsonl", must_succeed=False); time.sleep(2)
    say(f"up: {(up := cl.reachable())}")
    for it in set(cl.ids) - set(up): cl.start(it)
    cl.until_protected(); say(cl.ask("/v1/quarantine"))
    code, text = cl.cli("restore", cl.dir / "2.jsonl", must_succeed=False)
    if code: raise Bug(f"{4 - len(up)} servers ended; of the sound backup: {text[-200:]}")
main(check)
