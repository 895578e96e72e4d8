"""An offline player has 4,000 waiting commands across a patch. The backend asks about them, while others play.
$US is what one migrate_command takes (default 100; 0 for no delay). With --control, 40 commands wait."""
from kit import *


def check(cl, control):
    us = int(os.environ.get("US", 100))
    old, new = cl.build("v1"), cl.build("v2", VERSION=2, **({"MIGRATE_COMMAND_US": us} if us else {}))
    cl.open(old, servers=3)
    cl.visit(old, [1])
    cl.until_all_are_stored()
    batch = [{"session": "1", "key": f"k{i}", "hex": struct.pack("<IIq", i, 0, 1).hex()} for i in range(40 if control else 4000)]
    answers = cl.ask("/v1/commands", batch)
    say(str(answers[0]))
    sent = [{"session": "1", "key": b["key"], "receipt": a.get("receipt", a), "all_receipts": True} for a, b in zip(answers, batch)]
    cl.until_all_are_stored()
    if cl.patch(new, must_succeed=False)[0]:
        return say("the dry run refused the patch")
    cl.until_protected()
    crowd = Crowd(cl, new, range(100, 130)).until_playing()
    time.sleep(3)
    worst = [0]
    def watch():
        last = {}
        while True:
            for id, it in list(crowd.views.items()):
                if last.get(id, (None,))[0] != it.confirmed: last[id] = it.confirmed, time.monotonic()
                worst[0] = max(worst[0], time.monotonic() - last[id][1])
            time.sleep(.01)
    threading.Thread(target=watch, daemon=True).start()
    epochs = lambda: sum(int(it["epoch"]) for it in cl.ask("/v1/status")["shards"])
    bad = []
    for name, path, body in [("one outcome", "/v1/command-outcomes", sent[:1]), ("all outcomes", "/v1/command-outcomes", sent),
                             ("a read", "/v1/read", {"sessions": [1]}), ("100 repeats", "/v1/commands", batch[:100]), ("all repeats", "/v1/commands", batch)][:4 if us else 5]:
        worst[0], before, began = 0, reach("a status", 20, epochs), time.monotonic()
        try: status, answer = cl.call("POST", path, body)
        except NoAnswer as why: status, answer = None, why
        took = time.monotonic() - began
        time.sleep(3)
        say(f"{name}: {status} {str(answer)[:60]} in {took:.2f} s; others' longest pause {worst[0]:.2f} s; new epochs {(within(10, epochs) or before) - before}; up {cl.reachable()}")
        if worst[0] > .25: bad.append(f"{name}: {worst[0]:.1f} s")
    if bad: raise Bug(f"other players paused: {bad}")
main(check)
