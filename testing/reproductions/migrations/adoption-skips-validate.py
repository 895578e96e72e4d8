"""A patch shrinks the level, and later etcd is lost, so a new cluster adopts the store. A backup from before the patch has a player
outside the new level. `restore --quarantine` says that it "will be quarantined". With --control the cluster is never replaced.
With --version, the patch raises the version, and an export without `game_version`, as 9f52cbd2 made them, is imported."""
from kit import *


def check(cl, control):
    version = "--version" in sys.argv
    old, new = cl.build("v1", level=1000), cl.build("v2", **({"VERSION": 2} if version else {"level": 100}))
    cl.open(old, servers=3)
    cl.send(1, 1, 500); cl.visit(old, [1]); cl.until_all_are_stored()
    cl.cli("backup", cl.dir / "b.jsonl")
    export = [it for shard in range(16) for it in cl.ask(f"/v1/shards/{shard}/players")]
    for it in export: it.pop("game_version", None)
    cl.send(1, 2, -500); cl.visit(old, [1]); cl.until_all_are_stored()
    cl.patch(new); cl.installed = new; cl.until_protected()
    if not control:
        cl.stop_all(); sh(f"rm -r {cl.dir}/data-*")
        cl.settings.append('coordinator.prefix="second/"')
        cl.finish(cl.begin_local(new, "adopt-store", "--yes", "--absent-are-stopped"))
        for it in cl.ids: cl.start(it)
        cl.until_protected(); time.sleep(2)
    if version:
        era = max(it["era"] for it in cl.ask("/v1/status")["shards"])
        say(cl.call("POST", "/v1/accept-loss", {"shards": "all", "after": era}))
        cl.until_protected(); time.sleep(2)
        say(cl.call("POST", f"/v1/import?after={era}", export))
        say(state := cl.states([1])[1])
        if state.version == 1: raise Bug("a state of version 1 was imported as one of version 2, and is never migrated")
        return
    if cl.cli("restore", cl.dir / "b.jsonl", must_succeed=False)[0]:
        cl.cli("restore", cl.dir / "b.jsonl", "--quarantine")
    crowd = Crowd(cl, new, [1]); time.sleep(3)
    say(f"{crowd.statuses()} {crowd.states} {cl.ask('/v1/quarantine')}")
    if crowd.statuses() == {(1, 0): 1} and crowd.states[1].x == 500:
        raise Bug("the player plays from a state that the level forbids")
main(check)
