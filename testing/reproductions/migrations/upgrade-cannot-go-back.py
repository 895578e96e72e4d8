"""Upgrades a running cluster of $OLD, the programs of 9f52cbd2, with `patch`, and goes back with the old build's `patch`,
which "will do as it is". With --control it goes on instead. --pg: PostgreSQL. --version: the game's version rises too.
--kicks: the backend kicks other players all along. --closed: the upgrade has --keep-closed.
--down: a server is dead meanwhile. --patched: the old release has patched before. --store-first: the store is upgraded first."""
from kit import *

if "OLD" not in os.environ:
    print("COULD NOT TELL: $OLD must name the directory of the earlier programs")
    sys.exit(2)
OLD, has = Path(os.environ["OLD"]), sys.argv.__contains__
over = threading.Event()
def check(cl, control):
    if has("--pg"):
        def start(binaries=None):
            os.chmod(cl.dir,0o777); A=["setpriv","--reuid=postgres","--regid=postgres","--clear-groups"]; B='/usr/lib/postgresql/15/bin/'
            subprocess.check_call([*A,B+'initdb','-N','--auth=trust','-U','surefoot',f'{cl.dir}/pg'],stdout=subprocess.DEVNULL,cwd='/')
            (cl.dir / 'pg/pg_hba.conf').write_text('host all all all trust\n')
            cl.on_host(STORE,'pg.log',[*A,B+'postgres','-D',f'{cl.dir}/pg','-h',address(STORE),'-k','']); time.sleep(2)
            return f'postgres://surefoot@{address(STORE)}/postgres?sslmode=disable'
        cl.start_store = start
    how = {"SLOTS": 2, "EVENTS": 1}
    old, new = cl.build("old", binaries=OLD, **how), cl.build("new", VERSION=1 + has("--version"), **how)
    cl.open(cl.build("first", binaries=OLD, GAIN=2, **how) if has("--patched") else old, settings=["store.allow_unsafe_commits=true"])
    if has("--patched"): cl.patch(old); cl.installed = old; cl.until_protected()
    cl.put_fact("a", 7); cl.visit(old, range(50, 61), 1)
    sent = [cl.send(i, i, 3) for i in range(50, 60)]
    say(cl.call("POST", "/v1/players/60/kick", {}))
    crowd = Crowd(cl, old, range(1, 21)).until_playing()
    sent += [cl.send(i, i, 3) for i in range(1, 21)]; time.sleep(2)
    if has("--down"): cl.servers[4].kill(); time.sleep(2); cl.until_protected()
    before = dict(crowd.states)
    if has("--store-first"): cl.store.terminate(); cl.store.wait(); cl.start_store(); time.sleep(3)
    if has("--kicks"):
        def kicks():
            for id in range(200, 400):
                if over.is_set(): return
                try: cl.call("POST", f"/v1/players/{id}/kick", {}, timeout=.3); cl.call("DELETE", f"/v1/players/{id + 1000}?key=d", timeout=.3)
                except NoAnswer: pass
                time.sleep(.03)
        threading.Thread(target=kicks, daemon=True).start(); time.sleep(.5)
    cl.patch(new, *["--keep-closed"] if has("--closed") else [], "--wait-s=20"); time.sleep(4)
    last = new if control else old
    code, text = cl.patch(last, "--wait-s=20", must_succeed=False)
    over.set()
    if code:
        say(f"forward again: {cl.patch(new, '--wait-s=8', must_succeed=False)[0]}; {cl.health()}")
        cl.cli("resume", "--yes", must_succeed=False); time.sleep(3); say(f"after resume: {cl.health()}")
        sh(f"grep -E 'ERROR' {cl.dir}/server-1.log | head -n 3")
        raise Bug(f"servers {cl.reachable()} run, and {text[-400:]}")
    if has("--down"): cl.start(4); time.sleep(5); assert 4 in cl.reachable()
    cl.until_protected()
    if control and has("--version"): crowd.leave(); crowd = Crowd(cl, new, range(1, 21))
    time.sleep(3); crowd.until_playing(); time.sleep(2)
    scale = 1000 if control and has("--version") else 1
    assert all(s.steps > before[i].steps + 100 and (s.commands, s.known, s.x) == (1, 7 * scale, 3 * scale) for i, s in crowd.states.items()), crowd.states
    assert all(len(v) == 1 for v in list(crowd.seen.values())) and not any(v.progress_losses for v in crowd.views.values())
    cl.put_fact("a", 9); time.sleep(1); assert all(s.known == 9 for s in crowd.states.values())
    assert all(s.commands == 1 for s in cl.visit(last, range(50, 60), 2).values())
    assert set(cl.outcomes(sent)) == {"applied"}
    crowd.leave(); cl.until_all_are_stored()
    answer, states = cl.ask("/v1/events", {}), cl.states(range(1, 21))
    for id, s in states.items():
        got = [struct.unpack("<q", bytes.fromhex(e["hex"]))[0] for e in answer["events"] if int(e["session"]) == id]
        assert got == list(range(50, s.steps + 1, 50)), (id, got, s, answer["gaps"])
    cl.cli("backup", cl.dir / "b.jsonl", binaries=last.binaries); cl.cli("restore", cl.dir / "b.jsonl", binaries=last.binaries)
main(check)
