/* Wall: a game with contact. Guard 100 + n stands in lane n, and walker 200 + n starts 3 m before it.
 * A command sets a player's speed along its lane, at which every input then moves it. Fillers do not. */
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include "surefoot.h"

typedef struct { uint8_t offer, is_real, unused[14]; } Input;
typedef struct { uint64_t id; int64_t speed; } Command;
typedef struct { int64_t x, z, speed, moved, bodies; SurefootClock clock; SurefootTouch touch; uint32_t unused; } State;

/* The file that $STEP_COST names makes steps dear, by so many microseconds. Their results stay the same. */
static volatile uint32_t *cost_us;
static int64_t cpu_us(void) { struct timespec it; clock_gettime(CLOCK_THREAD_CPUTIME_ID, &it); return it.tv_sec * 1000000 + it.tv_nsec / 1000; }

static void spawn(const void *world, uint64_t session, void *state) {
    State *me = state;
    me->x = session / 100 == 1 ? 0 : session / 100 == 2 ? -3000 : session * 100000, me->z = session % 100 * 100000;
    /* The second million spawn on one spot, and the third in a grid there. */
    if (session >= 1000000) me->x = me->z = -1000000;
    if (session >= 2000000) me->x -= session % 64 * 1000, me->z -= session / 64 % 64 * 1000;
}

static void position(const void *world, const void *state, int64_t *mm) { mm[0] = ((const State *)state)->x, mm[2] = ((const State *)state)->z; }
static void keep_lane(const void *context, const int64_t *from, int64_t *move) { move[2] = 0; }
static void command(const void *world, void *state, const void *bytes) { ((State *)state)->speed = ((const Command *)bytes)->speed; }

static void step_among(const void *world, void *state, const void *input, const SurefootNear *nearby) {
    State *me = state;
    SurefootNearBody others[SUREFOOT_MAX_BODIES];
    int64_t from[3] = {me->x, 0, me->z}, move[3] = {((const Input *)input)->is_real ? me->speed : 0, 0, 0};
    me->clock.now++, me->bodies = nearby->bodies(nearby, from, others);
    nearby->slide(nearby, from, move, keep_lane, me);
    me->x += me->moved = move[0];
    if (cost_us && *cost_us) for (int64_t end = cpu_us() + *cost_us; cpu_us() < end;) {}
}

static bool body(const void *world, const void *state, SurefootBody *out) {
    *out = (SurefootBody){.velocity_mm = {((const State *)state)->moved}};
    return true;
}

const SurefootRules *surefoot_rules(void) {
    static const SurefootRules rules = {
        .abi_version = SUREFOOT_ABI_VERSION, .name = "wall", .version = 1,
        .state_bytes = sizeof(State), .input_bytes = sizeof(Input), .command_bytes = sizeof(Command),
        .spawn = spawn, .position = position, .command = command, .has_clock = true, .clock_offset = offsetof(State, clock),
        .contact = {.step_among = step_among, .body = body, .touch_offset = offsetof(State, touch), .name_offset = offsetof(Input, offer)},
    };
    if (getenv("STEP_COST")) cost_us = mmap(0, 4, PROT_READ, MAP_SHARED, open(getenv("STEP_COST"), O_RDONLY), 0);
    return &rules;
}
