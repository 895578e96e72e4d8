"""`load` passes the scenario `kill`, with an "ok" for T3 across the kill, although no server was killed.

The control kills the server that it has named, at the scenario's time.
"""

from kit import *


def check(binaries, control):
    Up(binaries / "puck").ready()
    flags = ["--cluster", Path(".surefoot/cluster").read_text(), "--secrets=.surefoot/secrets.toml", "--sessions=20"]
    flags += ["--rigour=safety_and_pause", "--struck=kill=2", "--report=report.json"]
    with open("lab.log", "w") as out:
        lab = subprocess.Popen([binaries / "puck-lab", "load", checkout() / "scenarios/kill.toml", *flags], stdout=out, stderr=out)
    if control:
        reach("the kill is due", 30, lambda: "  10 s " in Path("lab.log").read_text())
        os.kill(next(pid for pid, line in processes().items() if line[-1].endswith("server-2.toml")), signal.SIGKILL)
    code, report = lab.wait(timeout=90), json.loads(Path("report.json").read_text())
    held = [it["finding"] for it in report["verdicts"] if it["promise"] == "T3" and it["held"]]
    warned = [it for it in report["warnings"] if "kill" in it]
    say(f"exit code {code}; T3 held by {held}; warnings about the kill: {warned}")
    if control and code:
        raise NotReached(f"the run with a kill failed: {report['failures']}")
    if not control and code == 0 and held and not warned:
        raise Bug("the report says that T3 held across a kill that never happened")


main(check)
