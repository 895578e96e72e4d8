/* Plays for a while, as an engine would: `SUREFOOT_TOKEN=... SUREFOOT_VIEWS=... play SECONDS`.
 *
 * As it stands, it plays Rover on the built-in socket. With -DOWN_SOCKET it brings its own. With
 * -DRUST_GAME=NAME it plays a Rust game that exports NAME, and whose input has the same two bytes.
 * With -DPUCK it plays Puck, and shoots at a neighbour. */
#define _POSIX_C_SOURCE 200809L

#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

#ifdef PUCK
#include "puck.h"
#else
#include "rover.h"
typedef RoverInput Input;
#endif

static void check(SurefootResult result) {
    if (result >= 0) return;
    fprintf(stderr, "error: %s\n", surefoot_result_text(result));
    exit(1);
}

#ifdef OWN_SOCKET
#include "own_socket.h"
#else
static void receive(SurefootClient *client, uint64_t now) { check(surefoot_client_receive(client, now)); }
static void transmit(SurefootClient *client, uint64_t now) { check(surefoot_client_send(client, now)); }
#endif

static uint64_t clock_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return (uint64_t)now.tv_sec * 1000000000 + (uint64_t)now.tv_nsec;
}

static SurefootClient *log_in(const char *token) {
    SurefootGame *game;
    SurefootClient *client;
#ifdef RUST_GAME
    extern SurefootGame *RUST_GAME(void);
    game = RUST_GAME();
#else
    check(surefoot_game_new(surefoot_rules(), &game));
#endif
    check(surefoot_client_new(game, clock_ns(), token, &client));
    surefoot_game_free(game);
    return client;
}

static SurefootView frame(SurefootClient *client, uint64_t now, Input input) {
    SurefootView view;
    receive(client, now);
    while (surefoot_client_input_due(client, now) == SUREFOOT_RESULT_OK)
        check(surefoot_client_push_input(client, now, &input, sizeof input));
    transmit(client, now);
    check(surefoot_client_view(client, now, &view));
    return view; /* Draw the player at view.position_mm. */
}

static size_t draw_neighbours(SurefootClient *client, uint64_t now, SurefootNeighbour *others) {
    size_t count;
    check(surefoot_client_neighbours(client, now, others, SUREFOOT_MAX_NEIGHBOURS, &count));
    return count; /* Draw each at others[i].position_mm. */
}

int main(int count, char **arguments) {
    const char *token = getenv("SUREFOOT_TOKEN");
    if (count != 2 || !token || surefoot_abi_version() != SUREFOOT_ABI_VERSION) {
        fprintf(stderr, "usage: SUREFOOT_TOKEN=... play SECONDS\n");
        return 2;
    }
    SurefootClient *client = log_in(token);
    const char *views = getenv("SUREFOOT_VIEWS");
    if (views) check(surefoot_client_set_view_servers(client, views));
    SurefootView view = {0};
    SurefootNeighbour others[SUREFOOT_MAX_NEIGHBOURS];
    size_t neighbours = 0;
    uint64_t end = clock_ns() + strtoull(arguments[1], NULL, 10) * 1000000000;
    uint64_t confirmed_at = clock_ns(), longest_pause = 0;
    for (uint64_t now = confirmed_at; now < end; now = clock_ns()) {
        uint64_t confirmed = view.confirmed_tick;
        Input input = {.heading = (uint8_t)(now >> 24), .throttle = 255};
#ifdef PUCK
        if (neighbours > 0) input.shot = shot_at(others[0]);
#endif
        view = frame(client, now, input);
        neighbours = draw_neighbours(client, now, others);
        if (view.status == SUREFOOT_STATUS_ENDED || view.needs_token) break;
        if (now - confirmed_at > longest_pause) longest_pause = now - confirmed_at;
        if (view.confirmed_tick > confirmed) confirmed_at = now;
        nanosleep(&(struct timespec){.tv_nsec = 4000000}, NULL);
    }
    check(surefoot_client_leave(client));
    transmit(client, clock_ns());
    surefoot_client_free(client);

    printf("tick %" PRIu64 ", corrections %" PRIu64 ", longest pause %" PRIu64 " ms, neighbours %zu\n",
           view.confirmed_tick, view.corrections, longest_pause / 1000000, neighbours);
    if (view.reason) fprintf(stderr, "error: stopped for SurefootReason %" PRIu32 "\n", view.reason);
    return view.has_state && !view.reason ? 0 : 1;
}
