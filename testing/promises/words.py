"""When a cluster must recover by itself, when it must wait for an operator, and the words that the operator then gives."""

import time

from cluster import Cluster, within


def settles(c: Cluster, seconds: float) -> bool:
    """Whether every shard becomes protected. The judge learns of it, since no earlier word excuses anything afterwards."""
    is_settled = bool(within(seconds, lambda: c.supervise() or c.is_settled()))
    if is_settled:
        accept_lost_facts(c)
        c.note_quiet()
    return is_settled


def accept_lost_facts(c: Cluster) -> None:
    """Facts may wait for this word only if the store went back while no server ran."""
    if c.is_living and c.factless_since and not within(3, c.has_facts):
        c.say("the loss of facts is accepted")
        c.tell("facts-lost", Began=time.time())
        c.hold("W1", within(10, lambda: c.ask("/v1/facts", body={"accept_loss": True}) is not None), "the loss of facts could not be accepted")
    if c.factless_since:
        c.tell("fault", Text="factless", Began=c.factless_since, At=time.time() + 1)
    c.factless_since = 0


def has_stalls(c: Cluster) -> bool:
    return any(it["health"]["is"] == "stalled" for server in c.awake() for it in c.status(server).get("shards", []))


def is_in_doubt(c: Cluster) -> bool:
    return any(c.status(server).get("coordinator_in_doubt") for server in c.awake())


def store_health(c: Cluster) -> str | None:
    return c.status().get("store", {}).get("health")


def accept_loss(c: Cluster, *flags: str, via: list[int] | None = None) -> tuple[int, str]:
    c.tell("loss", Text="accept-loss", Began=time.time())
    c.has_accepted_loss = True
    return c.cli("accept-loss", "--yes", "--absent-are-not-paused", *flags, via=via)


def resume(c: Cluster) -> bool:
    began = time.time()
    code, _ = c.cli("resume", "--yes", "--absent-are-not-paused")
    c.tell("era", Text="resume", Began=began, At=time.time() + 5)
    return code == 0


def accept_latest_store(c: Cluster) -> None:
    """Gives `accept-store-loss` for a store that lacks nothing, so the judge excuses no loss by it."""
    c.tell("loss", Text="second-word", Began=time.time())
    c.hold("O15", any(c.cli("accept-store-loss", "--yes")[0] == 0 for _ in range(3)), "accept-store-loss failed")


def second_word(c: Cluster) -> None:
    """After `accept-loss`, a store that has restarted is `behind`, since the shard cannot tell."""
    if c.has_accepted_loss and c.has_store_restarted and within(2, lambda: store_health(c) == "behind"):
        accept_latest_store(c)
        settles(c, 10)


def recovers(c: Cluster, promise: str, seconds: float = 30) -> None:
    """All is mended, so every shard must become protected with no operator."""
    if not c.hold(promise, settles(c, seconds), f"not all protected after {seconds} s: {c.health()}, in doubt: {is_in_doubt(c)}"):
        accept_loss(c)


def stalls(c: Cluster, promise: str) -> None:
    """Every process has crashed, and none has left a seal. No shard may go on, whatever the disks hold."""
    within(5, lambda: c.supervise() or has_stalls(c))
    time.sleep(4)
    health = [it["health"]["is"] for it in c.status().get("shards", [])]
    c.hold(promise, c.cli("status")[0] == 3 and set(health) == {"stalled"}, f"unsealed disks did not stall every shard: {c.health()}")


def resumes(c: Cluster, promise: str) -> None:
    """Servers have crashed, with `saved = "disk"` and the latest disks. What stalls must go on after `resume`, and lose nothing."""
    for _ in range(3):
        if settles(c, 4):
            return
        if has_stalls(c) or is_in_doubt(c):
            resume(c)
    recovers(c, promise)


def recovers_or_stalls(c: Cluster) -> None:
    """The operator resumes what it can, unless a disk has been put back, and accepts the loss of the rest."""
    for _ in range(3):
        if settles(c, 4):
            break
        # A shard that only stays `moving` is no reason for a word.
        needs_word = is_in_doubt(c) or c.cli("status")[0] == 3 and has_stalls(c)
        if needs_word and (c.has_old_disk or not resume(c)):
            accept_loss(c)
    else:
        recovers(c, "O8")
    second_word(c)
