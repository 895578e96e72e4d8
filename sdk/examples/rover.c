/* A whole game in C. Link it into the client, and build it as a shared library for the servers. */
#include "rover.h"

#include <stdlib.h>

enum { TOP_SPEED = 64, WIDEST = 100000 };

/* The tests also play it with inputs that claim to be larger. */
#ifndef INPUT_BYTES
#define INPUT_BYTES sizeof(RoverInput)
#endif

typedef struct Field {
    int32_t edge;
} Field;

/* The backend's command: put the rover down at a point. */
typedef RoverState Drop;

static int32_t inside(const Field *field, int64_t at) {
    return at < -field->edge ? -field->edge : at > field->edge ? field->edge : (int32_t)at;
}

/* A triangle wave from -64 to 64, in place of a cosine. */
static int32_t wave(uint8_t angle) { return abs(angle - 128) - 64; }

static void *new_world(void *context, uint64_t seed) {
    (void)context;
    Field *field = malloc(sizeof *field);
    if (!field) abort();
    field->edge = WIDEST - (int32_t)(seed % 1000);
    return field;
}

/* The world file is one byte: the distance to the field's edge, in metres. */
static void *load_world(void *context, uint64_t seed, const uint8_t *file, size_t size) {
    if (size != 1) return NULL;
    Field *field = new_world(context, seed);
    field->edge = file[0] * 1000;
    return field;
}

static void spawn(const void *world, uint64_t session, void *state) {
    ((RoverState *)state)->x = inside(world, (int64_t)(session % 100) * 500);
}

static void step(const void *world, void *state, const void *input) {
    RoverState *rover = state;
    const RoverInput *asked = input;
    int32_t east = wave(asked->heading), north = wave((uint8_t)(asked->heading + 64));
    rover->x = inside(world, (int64_t)rover->x + east * asked->throttle / 255);
    rover->z = inside(world, (int64_t)rover->z + north * asked->throttle / 255);
}

static void position(const void *world, const void *state, int64_t *mm) {
    (void)world;
    mm[0] = ((const RoverState *)state)->x;
    mm[2] = ((const RoverState *)state)->z;
}

static void command(const void *world, void *state, const void *bytes) {
    const Drop *drop = bytes;
    *(RoverState *)state = (RoverState){inside(world, drop->x), inside(world, drop->z)};
}

/* The rest is for the lab. */

static void play(const void *world, void *memory, uint64_t seed, bool active, const void *state,
                 void *input) {
    (void)world, (void)state;
    uint64_t *steps = memory;
    *(RoverInput *)input = (RoverInput){(uint8_t)(seed + ++*steps), active ? 255 : 0};
}

static void sample_command(const void *world, uint64_t seed, void *bytes) {
    (void)world;
    *(Drop *)bytes = (Drop){(int32_t)(seed % WIDEST), (int32_t)(seed / WIDEST % WIDEST)};
}

static const char *check_limits(const void *world, const void *before, const void *after,
                                uint64_t steps) {
    const RoverState *from = before, *to = after;
    if (inside(world, to->x) != to->x || inside(world, to->z) != to->z) return "bounds";
    uint64_t moved = (uint64_t)(llabs((int64_t)to->x - from->x) + llabs((int64_t)to->z - from->z));
    return moved > steps * TOP_SPEED ? "speed" : NULL;
}

const SurefootRules *surefoot_rules(void) {
    static const SurefootRules rules = {
        .abi_version = SUREFOOT_ABI_VERSION,
        .name = "rover",
        .version = 1,
        .state_bytes = sizeof(RoverState),
        .input_bytes = INPUT_BYTES,
        .command_bytes = sizeof(Drop),
        .new_world = new_world,
        .load_world = load_world,
        .free_world = free,
        .spawn = spawn,
        .step = step,
        .position = position,
        .command = command,
        .play = play,
        .sample_command = sample_command,
        .check_limits = check_limits,
    };
    return &rules;
}
