"""Frees a player from a new wall as docs/patching.md says: a teleport and `release`. Before it logs in, the operator
restores a fresh backup, and tries a patch that changes neither the level nor `validate`.

With --control, the player logs in first. It imports the kit of testing/reproductions/upgrades.
"""

from kit import Bug, Cluster, main, reach

PLAYER = 7


def check(cluster: Cluster, control: bool) -> None:
    wide, narrow = cluster.build("wide", level=100), cluster.build("narrow", level=10)
    cluster.open(wide, servers=3)
    cluster.visit(wide, [PLAYER])
    cluster.send(PLAYER, 1, 50)
    cluster.visit(wide, [PLAYER])
    cluster.until_all_are_stored()
    cluster.patch(narrow, "--quarantine")
    reach("the player is in quarantine", 5, lambda: cluster.ask("/v1/quarantine"))
    cluster.send(PLAYER, 2, -50)
    cluster.cli("release", PLAYER)
    if control:
        cluster.visit(narrow, [PLAYER])
    cluster.until_all_are_stored()
    cluster.cli("backup", cluster.dir / "backup")
    outcomes = {
        "restore": cluster.cli("restore", cluster.dir / "backup", must_succeed=False),
        "patch": cluster.patch(cluster.build("rebuilt", level=10, HIDDEN=99), must_succeed=False),
    }
    cluster.visit(narrow, [PLAYER])
    if refused := [verb for verb, (code, _) in outcomes.items() if code]:
        raise Bug(f"{' and '.join(refused)} refused for a player who can log in and play")


main(check)
