"""A player shoots a bot in the tutorial's game. Ten minutes after its start, `up` ends with a broken promise.

With --under-up that takes eleven minutes, since the bots report so seldom. In the control, the player shoots nobody.
Without it, the script takes seconds: a trial's backend sends the command of a hit.
"""

from kit import *

HIT = """
import json, os, time, tomllib, http.client
time.sleep(2)
key = tomllib.load(open(os.environ["SUREFOOT_SECRETS"], "rb"))["admin"][0]
link = http.client.HTTPConnection(os.environ["SUREFOOT_CLUSTER"].split(",")[0])
link.request("POST", "/v1/players/100/commands", json.dumps({"key": "hit", "command": {"at": [0, 0]}}),
             {"Authorization": "Bearer " + key, "Content-Type": "application/json"})
assert link.getresponse().status == 200
"""


def in_a_trial(binaries, control):
    Path("short.toml").write_text('duration_s = 10\n[defaults]\nids = "sequential"\nid_start = 100\n')
    Path("backend.py").write_text("" if control else HIT)
    flags = ["--sessions=4", "--no-pin", "--quiet", "--rigour=safety", "--admit=everyone"]
    code, text = run(binaries / "puck-lab", "trial", "short.toml", *flags, f"--backend={sys.executable} backend.py")
    quote(text, 4)
    if code:
        raise (Bug if "violation: " in text else NotReached)("the lab failed a sound run")


def under_up(binaries, control):
    sdk = checkout() / "sdk"
    subprocess.check_call(["cc", "-DPUCK", f"-I{sdk}/c/include", sdk / "examples/play.c", binaries / "libpuck_c.so", "-o", "shoot"])
    up = Up(binaries / "puck", "--bots", 5, "--backend").ready()
    reach("the bots play", 30, lambda: "5 sessions" in up.said())
    quote((up.play(7, 15) if control else run("./shoot", 15, **up.ticket(7)))[1])
    hits = sum(len(up.ask(f"/v1/players/{1_000_000 + bot}").get("commands", {}).get("applied", [])) for bot in range(5))
    say(f"bots were hit {hits} times")
    if not hits and not control:
        raise NotReached("every shot missed")
    if within(640, up.has_ended):
        say(f"`up` has ended with {up.process.returncode}")
        quote(up.said(), 1)
        quote(Path(".surefoot/bots.log").read_text(), 3)
        raise Bug("`up` stopped the world, over a command that its own backend had sent")


main(under_up if "--under-up" in sys.argv else in_a_trial)
