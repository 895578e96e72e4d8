"""The migration crashes on one player as an old backup has it. The operator then restores a sound backup. With --control nothing crashes."""

import time

from kit import LEDGER, Cluster, command, main, need, within


def check(c: Cluster, is_control: bool) -> tuple[bool, str]:
    for id, dx in ((1, 77), (2, -70)):
        c.must(1, "POST", "/v1/commands", [command(5, id, dx)])
        c.visit(range(1, 11))
        need("a backup", c.cli("backup", c.work / f"{id}.jsonl")[0] == 0)
    need("the patch", c.patch(f"-DVERSION=2 -DCRASH_AT={78 if is_control else 77} {LEDGER}"))
    time.sleep(2)
    c.cli("restore", c.work / "1.jsonl", via=c.awake())
    time.sleep(2)
    ended = set(c.ids) - set(c.awake())
    for it in ended:
        c.start(it)
    need("a protected cluster", within(30, c.is_settled))
    c.say(f"in quarantine: {c.ask('/v1/quarantine')}")
    code, text = c.cli("restore", c.work / "2.jsonl", via=c.awake())
    return code == 0, f"{len(ended)} servers ended; of the sound backup: {text[-200:]!r}"


main(check, servers=4, game=LEDGER, settings={"cluster.shards": 16})
