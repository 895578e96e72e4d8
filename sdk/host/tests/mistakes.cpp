// Every mistake that the library can see gets its result. In C++, so that the header is too.
// `mistakes TOKEN ANOTHER_PLAYERS_TOKEN`, for a running cluster of Rover.
#include <unistd.h>

#include <cassert>
#include <cstring>

extern "C" {
#include "rover.h"
}

#define EXPECT(result, call) assert((call) == SUREFOOT_RESULT_##result)

static void bad_rules() {
    void (*spoilers[])(SurefootRules &) = {
        [](SurefootRules &it) { it.abi_version++; },
        [](SurefootRules &it) { it.name = nullptr; },
        [](SurefootRules &it) { it.name = "\xff"; },
        [](SurefootRules &it) { it.state_bytes = 0; },
        [](SurefootRules &it) { it.state_bytes = 1217; },
        [](SurefootRules &it) { it.input_bytes = 101; },
        [](SurefootRules &it) { it.command_bytes = 17; },
        [](SurefootRules &it) { it.step = nullptr; },
        [](SurefootRules &it) { it.view_range_mm = 200; },
        [](SurefootRules &it) { it.view_range_mm = 900001; },
        [](SurefootRules &it) { it.command = nullptr; },
        [](SurefootRules &it) { it.has_clock = true; },
        [](SurefootRules &it) { it.fact_slots = 1; },
        [](SurefootRules &it) { it.event_slots = it.event_bytes = 1; },
        [](SurefootRules &it) { it.state_bytes = 64, it.has_clock = true, it.event_slots = 1; },
    };
    SurefootGame *game;
    for (auto spoil : spoilers) {
        SurefootRules rules = *surefoot_rules();
        spoil(rules);
        EXPECT(BAD_RULES, surefoot_game_new(&rules, &game));
        assert(!game);
    }
    EXPECT(NULL, surefoot_game_new(nullptr, &game));
    EXPECT(NULL, surefoot_game_new(surefoot_rules(), nullptr));
}

static void bad_calls(SurefootClient *client, const char *token, const char *anothers) {
    uint8_t bytes[2 * SUREFOOT_MAX_DATAGRAM_BYTES] = {};
    SurefootAddress address = {{127, 0, 0, 1}, 9, 4}, odd = {{}, 9, 5};
    size_t size;
    EXPECT(NULL, surefoot_client_send(nullptr, 0));
    EXPECT(NULL, surefoot_client_view(client, 0, nullptr));
    EXPECT(NULL, surefoot_client_push_input(client, 0, nullptr, sizeof(RoverInput)));
    EXPECT(BAD_SIZE, surefoot_client_push_input(client, 0, bytes, 16));
    EXPECT(NOTHING, surefoot_client_push_input(client, 0, bytes, sizeof(RoverInput)));
    EXPECT(BAD_SIZE, surefoot_client_predicted(client, bytes, sizeof bytes));
    EXPECT(NOTHING, surefoot_client_confirmed(client, bytes, sizeof(RoverState)));
    EXPECT(BAD_SIZE, surefoot_client_poll_transmit(client, 0, &address, bytes, 100, &size));
    EXPECT(NULL, surefoot_client_poll_transmit(client, 0, nullptr, bytes, sizeof bytes, &size));
    EXPECT(BAD_ADDRESS, surefoot_client_handle_datagram(client, 0, &odd, bytes, 10));
    EXPECT(BAD_SIZE, surefoot_client_handle_datagram(client, 0, &address, bytes, size_t(-1)));
    for (size = 0; size <= sizeof bytes; size++) {
        memset(bytes, int(size), size);
        SurefootResult result = surefoot_client_handle_datagram(client, 0, &address, bytes, size);
        assert(result == SUREFOOT_RESULT_REJECTED || result == SUREFOOT_RESULT_OK);
    }
    EXPECT(BAD_TOKEN, surefoot_client_set_token(client, 0, anothers));
    EXPECT(OK, surefoot_client_set_token(client, 0, token));
}

static SurefootView knock(SurefootClient *client) {
    SurefootView view = {};
    for (uint64_t ms = 0; ms < 20000 && view.status == SUREFOOT_STATUS_JOINING; ms++) {
        EXPECT(OK, surefoot_client_receive(client, ms * 1000000));
        EXPECT(OK, surefoot_client_send(client, ms * 1000000));
        EXPECT(OK, surefoot_client_view(client, ms * 1000000, &view));
        usleep(1000);
    }
    return view;
}

static SurefootReason refusal(const SurefootRules &rules, const char *world, const char *token) {
    SurefootGame *game;
    SurefootClient *client;
    EXPECT(OK, surefoot_game_new(&rules, &game));
    EXPECT(OK, surefoot_game_set_world(game, world, strlen(world)));
    EXPECT(OK, surefoot_client_new(game, 0, token, &client));
    SurefootReason reason = knock(client).reason;
    surefoot_client_free(client), surefoot_game_free(game);
    return reason;
}

int main(int, char **tokens) {
    bad_rules();
    SurefootRules newer = *surefoot_rules();
    newer.version++;
    SurefootGame *game, *newer_game;
    SurefootClient *client, *newer_client;
    EXPECT(OK, surefoot_game_new(surefoot_rules(), &game));
    EXPECT(OK, surefoot_game_new(&newer, &newer_game));
    EXPECT(NULL, surefoot_client_new(game, 0, nullptr, &client));
    EXPECT(BAD_TOKEN, surefoot_client_new(game, 0, "not a token", &client));
    EXPECT(OK, surefoot_client_new(game, 0, tokens[1], &client));
    EXPECT(OK, surefoot_client_new(newer_game, 0, tokens[2], &newer_client));
    bad_calls(client, tokens[1], tokens[2]);

    // Two versions of the rules in one process, as after an editor's reload.
    assert(knock(newer_client).reason == SUREFOOT_REASON_WRONG_GAME);
    SurefootRules wider = *surefoot_rules(), still = *surefoot_rules();
    wider.state_bytes += 4;
    still.step = [](const void *, void *, const void *) {};
    assert(refusal(wider, "", tokens[2]) == SUREFOOT_REASON_WRONG_LAYOUT);
    assert(refusal(still, "", tokens[2]) == SUREFOOT_REASON_WRONG_RULES);
    assert(refusal(*surefoot_rules(), "x", tokens[2]) == SUREFOOT_REASON_WRONG_WORLD);
    SurefootClient *none;
    EXPECT(OK, surefoot_game_set_world(newer_game, "too long", 8));
    EXPECT(BAD_WORLD, surefoot_client_new(newer_game, 0, tokens[2], &none));

    SurefootView view = knock(client);
    RoverState state;
    EXPECT(OK, surefoot_client_predicted(client, &state, sizeof state));
    assert(view.has_state && state.x == 500 && view.position_mm[0] == 500);

    assert(!strcmp(surefoot_result_text(12345), "not a result"));
    surefoot_client_free(client), surefoot_client_free(newer_client), surefoot_client_free(nullptr);
    surefoot_game_free(game), surefoot_game_free(newer_game), surefoot_game_free(nullptr);
}
