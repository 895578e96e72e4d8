/* Bumper: players in a square yard who block and carry each other. Lengths are in millimetres. */
#include <stdlib.h>

#include "bumper.h"

enum { SPEED = 50, EDGE = 20000, CLIMBS_ACROSS = 200, ROUNDING = 16 };

/* The backend's command: put the player down at a point. */
typedef struct Drop {
    int32_t x, z;
} Drop;

static int32_t inside(int64_t at) { return at < -EDGE ? -EDGE : at > EDGE ? EDGE : (int32_t)at; }

/* A triangle wave from -64 to 64, in place of a cosine. */
static int32_t wave(uint8_t angle) { return abs(angle - 128) - 64; }

static void spawn(const void *world, uint64_t session, void *state) {
    (void)world;
    ((BumperState *)state)->x = (int32_t)(session % 8) * 1000;
    ((BumperState *)state)->z = (int32_t)(session / 8 % 8) * 1000;
}

static void position(const void *world, const void *state, int64_t *mm) {
    (void)world;
    mm[0] = ((const BumperState *)state)->x;
    mm[2] = ((const BumperState *)state)->z;
}

/* A rider goes to its mount's saved position: a guessed one could lie beyond a wall. */
static bool ride(BumperState *me, const SurefootNear *nearby) {
    SurefootNearBody others[SUREFOOT_MAX_BODIES];
    size_t count = nearby->bodies(nearby, (int64_t[]){me->x, 0, me->z}, others);
    for (size_t i = 0; i < count; i++) {
        const SurefootSavedBody *other = &others[i].saved;
        bool is_in_reach = me->is_riding ? other->session == me->mount : others[i].gap_mm < CLIMBS_ACROSS;
        if (!is_in_reach || !(other->body.data[0] & BUMPER_CARRY)) continue;
        me->mount = other->session;
        me->x = inside(other->position_mm[0]);
        me->z = inside(other->position_mm[2]);
        return true;
    }
    return false;
}

static void keep_in_the_yard(const void *context, const int64_t *from, int64_t *move) {
    (void)context;
    for (int axis = 0; axis < 3; axis += 2) move[axis] = inside(from[axis] + move[axis]) - from[axis];
}

static void step_among(const void *world, void *state, const void *input, const SurefootNear *nearby) {
    BumperState *me = state;
    const BumperInput *asked = input;
    me->clock.now++;
    me->buttons = asked->buttons;
    me->is_riding = (asked->buttons & (BUMPER_RIDE | BUMPER_CARRY)) == BUMPER_RIDE && ride(me, nearby);
    if (me->is_riding) return;

    int64_t from[3] = {me->x, 0, me->z}, speed = SPEED * asked->throttle / 255;
    int64_t move[3] = {wave(asked->heading) * speed / 64, 0, wave((uint8_t)(asked->heading - 64)) * speed / 64};
    nearby->slide(nearby, from, move, keep_in_the_yard, world);
    me->x += me->velocity[0] = (int16_t)move[0];
    me->z += me->velocity[1] = (int16_t)move[2];
}

static bool body(const void *world, const void *state, SurefootBody *out) {
    (void)world;
    const BumperState *me = state;
    *out = (SurefootBody){.velocity_mm = {me->velocity[0], 0, me->velocity[1]}, .data = {me->buttons, me->is_riding}};
    return true;
}

/* A rider is in nobody's way. */
static bool may_touch(const void *world, const SurefootPresence *player, const SurefootPresence *other) {
    (void)world, (void)player;
    return !other->body.data[1];
}

static bool seat(const void *world, const void *state, SurefootSeat *out) {
    (void)world;
    *out = (SurefootSeat){.mount = ((const BumperState *)state)->mount, .offset_mm = {0, 900, 0}};
    return ((const BumperState *)state)->is_riding;
}

/* A mount goes on carrying, and a rider stays on, while its inputs are missing. */
static void filler(const void *world, const void *state, void *input) {
    (void)world;
    ((BumperInput *)input)->buttons = ((const BumperState *)state)->buttons;
}

static void command(const void *world, void *state, const void *bytes) {
    (void)world;
    BumperState *me = state;
    me->x = inside(((const Drop *)bytes)->x);
    me->z = inside(((const Drop *)bytes)->z);
    me->is_riding = false;
}

/* The rest is for the lab. */

static void play(const void *world, void *memory, uint64_t seed, bool active, const void *state, void *input) {
    (void)world, (void)state;
    uint64_t turn = seed + ++*(uint64_t *)memory;
    *(BumperInput *)input = (BumperInput){(uint8_t)(turn / 2), active ? 255 : 0, turn / 300 % 3 * BUMPER_CARRY, 0};
}

static void sample_command(const void *world, uint64_t seed, void *bytes) {
    (void)world;
    *(Drop *)bytes = (Drop){(int32_t)(seed % EDGE), (int32_t)(seed / EDGE % EDGE)};
}

/* A rider catches up with its mount in jumps, and may have got on and off between two states. */
static const char *check_limits(const void *world, const void *before, const void *after, uint64_t steps) {
    (void)world;
    const BumperState *from = before, *to = after;
    if (inside(to->x) != to->x || inside(to->z) != to->z) return "bounds";
    bool is_fast = llabs((int64_t)to->x - from->x) > SPEED + ROUNDING || llabs((int64_t)to->z - from->z) > SPEED + ROUNDING;
    return steps == 1 && !to->is_riding && is_fast ? "speed" : NULL;
}

const SurefootRules *surefoot_rules(void) {
    static const SurefootRules rules = {
        .abi_version = SUREFOOT_ABI_VERSION,
        .name = "bumper",
        .version = 1,
        .state_bytes = sizeof(BumperState),
        .input_bytes = sizeof(BumperInput),
        .command_bytes = sizeof(Drop),
        .spawn = spawn,
        .position = position,
        .filler = filler,
        .command = command,
        .play = play,
        .sample_command = sample_command,
        .check_limits = check_limits,
        .has_clock = true,
        .clock_offset = offsetof(BumperState, clock),
        .contact = {
            .step_among = step_among,
            .body = body,
            .may_touch = may_touch,
            .touch_offset = offsetof(BumperState, touch),
            .name_offset = offsetof(BumperInput, offer),
        },
        .riding = {.seat = seat},
    };
    return &rules;
}
