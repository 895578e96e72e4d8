"""Rules in C, by the previous release's guide, have two kinds of event, 0 and 1, and index a table of two by the last.

With --control, the table has a third entry that the rules never need. It uses the kit of testing/reproductions/store.
"""

import sys
import time

import kit

RULES = """
static void walk(State *s) { s->ballast[10]++; }
static void fly(State *s) { s->ballast[11]++; }
static void (*volatile moves[])(State *) = {walk, fly SPARE};
static void step(const void *w, void *state, const void *in) {
  State *s = state;
  uint64_t *count = s->ballast, *ring = s->ballast + 1, is_flying = *count ? ring[(*count - 1) % 4] : 0;
  moves[is_flying](s);
  if (++s->steps % 100 == 0) ring[(*count)++ % 4] = !is_flying;
}
""".replace("SPARE", ", fly" if "--control" in sys.argv else "")
STEP = "static void step(const void *w, void *s, const void *in) { ((State *)s)->steps++; }"
EVENTS = ".events_offset = __builtin_offsetof(State, ballast), .event_slots = 4, .event_bytes = 8, .spawn ="
kit.SOURCE = kit.SOURCE.replace(STEP, RULES).replace(".spawn =", EVENTS)


def check(cluster: kit.Cluster, _is_control: bool) -> str:
    cluster.start_embedded()
    cluster.start_all(3)
    client = cluster.join(7)
    kit.reach("it plays", 10, lambda: client.look().has_state)
    time.sleep(6)
    ended = {it: cluster.processes[it].returncode for it in cluster.ids if not cluster.is_running(it)}
    view = client.look()
    if ended or view.status != kit.PLAYING:
        raise kit.Bug(f"servers that ended: {ended}; the client has status {view.status}, reason {view.reason}, at step {view.state.steps}")
    return f"it played {view.state.steps} steps, with {len(cluster.ask('/v1/events', {})['events'])} events"


kit.main(check)
