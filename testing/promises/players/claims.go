package main

// More of the tester's own requests. A `claim` is one judgement that the recorder made itself: Text is the promise, and then what was wrong, if anything.

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"time"
)

func claim(began float64, promise string, holds bool, format string, values ...any) {
	note(Event{Kind: "claim", Began: began, Text: promise + " " + map[bool]string{false: fmt.Sprintf(format, values...)}[holds]})
}

// keyed repeats a request with its Idempotency-Key, impatiently, until it has a final answer.
func keyed(key, method, path string, body, answer any) int {
	for !closed.Load() {
		text, _ := json.Marshal(body)
		if body == nil {
			text = nil
		}
		ctx, cancel := context.WithTimeout(context.Background(), pick([]time.Duration{4, 15, 300, 2500, 2500})*time.Millisecond)
		r, _ := http.NewRequestWithContext(ctx, method, "http://"+pick(config.APIs)+path, bytes.NewReader(text))
		r.Header = http.Header{"Authorization": {"Bearer " + secret("admin")}, "Content-Type": {"application/json"}, "Idempotency-Key": {key}, "Surefoot-Not-After": {fmt.Sprint(uint64(now()+600) * 100)}}
		response, err := http.DefaultClient.Do(r)
		if err == nil {
			text, err = io.ReadAll(response.Body)
		}
		if cancel(); err == nil && response.StatusCode < 500 && response.StatusCode != 401 {
			json.Unmarshal(text, answer)
			return response.StatusCode
		}
		time.Sleep(20 * time.Millisecond)
	}
	return 0
}

// counter is the only writer of its fact. So its `if_revision` always holds, and an old request with its key gets its first answer.
func counter() {
	const name = 1_000_005
	type try struct {
		key    string
		body   any
		status int
		saved  SavedFact
	}
	tries, revision, began, release := []try{}, uint64(0), now(), latest.Load()
	for value := uint32(1); !closed.Load() && release == latest.Load(); value++ {
		fact, isStale := Fact{0, value, 0, name, uint32(release.patches)}, revision > 0 && rand.N(6) == 0
		it := try{key: fmt.Sprint("counter-", began, value), body: map[string]any{"min_mm": []int{-9_000_000, 0, 0}, "max_mm": []int{-8_999_990, 10, 10},
			"hex": hex.EncodeToString(pack(fact)), "game_version": fact.Patches + 1, "if_revision": revision - map[bool]uint64{true: 1}[isStale]}}
		if it.status = keyed(it.key, "PUT", "/v1/facts/"+factName(name), it.body, &it.saved); it.status == 0 {
			return
		}
		claim(began, "W1r+", it.status == map[bool]int{true: 412, false: 200}[isStale], "the only writer got %d for value %d", it.status, value)
		if tries = append(tries, it); it.status == 200 {
			revision = it.saved.Revision
		} else if !isStale {
			break
		}
		old, again, read := pick(tries), SavedFact{}, SavedFact{}
		if status := keyed(old.key, "PUT", "/v1/facts/"+factName(name), old.body, &again); status != 0 {
			claim(began, "W1r+", status == old.status && again.Revision == old.saved.Revision, "a repeat got %d and revision %d, after %d and %d", status, again.Revision, old.status, old.saved.Revision)
		}
		if status, _ := call("GET", "/v1/facts/"+factName(name), nil, &read); status == 200 || status == 404 {
			claim(began, "W1r+", read.Revision == revision, "the revision is %d, and the last confirmed one %d", read.Revision, revision)
		}
		sleep(0.2)
	}
	sleep(1e9)
}

// rekicked is kicked with a key, logs in again, and then a repeat comes.
func rekicked(s *Session) {
	began, key, path := now(), fmt.Sprint("report-", ids.Add(1)), fmt.Sprint("/v1/players/", s.id, "/kick")
	s.quit(s.play("honest", 0.2))
	if keyed(key, "POST", path, nil, &struct{}{}) != 204 {
		return
	}
	c, done := s.play("honest", 0.1), make(chan bool)
	go func() { keyed(key, "POST", path, nil, &struct{}{}); close(done) }()
	if c.end == "" {
		c.run(func() bool {
			select {
			case <-done:
				return true
			default:
				return false
			}
		})
	}
	claim(began, "A10a+", c.end != "notice 3" && c.end != "refused 3", "session %d met `%s` after its kick had been answered", s.id, c.end)
	<-done
	c.leave()
}

// exportFacts: the wind and the tide change together.
func exportFacts() {
	var answer struct{ Facts []SavedFact }
	began := now()
	if status, _ := call("GET", "/v1/export-facts", nil, &answer); status == 200 {
		found := noteFacts(Event{Began: began}, answer.Facts, wind, tide, door, strip)
		claim(began, "W1v+", found[wind].ID == found[tide].ID, "an export has half of a change: %d and %d", found[wind].ID, found[tide].ID)
	}
	sleep(0.5)
}

// rewindTwice: with nobody trailing, the same question never gets another answer.
func rewindTwice() {
	began, moment, answers, server := now(), math.Round((now()-between(0.6, 1.2))*100), []Rewound{}, pick(config.Near)
	for range 2 {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		var it Rewound
		response, err := request(ctx, "GET", server+fmt.Sprintf("/v1/rewind?at_mm=30000,0,30000&world_time=%.0f&radius_mm=%d&limit=1000", moment, int(viewRange)), "views", nil)
		if err == nil && json.NewDecoder(response.Body).Decode(&it) == nil && response.StatusCode == 200 && (len(answers) > 0 || it.Trailing == 0) {
			answers = append(answers, it)
		}
		cancel()
		sleep(between(0.05, 0.6))
	}
	if len(answers) == 2 {
		var only [2][]string
		for i, it := range answers {
			for _, p := range it.Players {
				if !slices.ContainsFunc(answers[1-i].Players, func(q Placed) bool { return reflect.DeepEqual(p, q) }) {
					only[i] = append(only[i], fmt.Sprint(p.Session, "@", p.Before.Time))
				}
			}
		}
		note(Event{Kind: "claim", Began: began, Text: "W3d+ " + map[bool]string{true: fmt.Sprintf("moment %.0f: only the first answer has %v, and only the second %v", moment, only[0], only[1])}[len(only[0])+len(only[1]) > 0]})
	}
}

func judgeClaims() {
	all := &Story{role: "backend"}
	for _, e := range global["claim"] {
		promise, wrong, _ := strings.Cut(e.Text, " ")
		isExcused := lossBefore(e.At, "restore", "put-back", "adopt-store", "lossless") || len(global["facts-lost"]) > 0 || promise == "A10a+" && lossBefore(e.At) || promise == "W1r+" && len(global["patch"]) > 0
		if !isExcused {
			all.hold(promise, wrong == "", e, "")
		}
	}
}

// judgeRows: a player who is called offline is in the store as shown.
func (s *Story) judgeRows() {
	var offline *Event
	for _, e := range s.of["state"] {
		if e.Text == "read" && !e.Online && offline == nil {
			offline = e
		} else if e.Text == "row" && offline != nil && e.Acted > offline.At {
			s.hold("A4b+", e.Tick >= offline.Tick || era(offline.Tick) > era(e.Tick) && e.Steps >= offline.Steps || len(global["loss"])+len(global["swap"]) > 0, e, "it was called offline at tick %d, at %.3f s", offline.Tick, offline.At-epoch0)
			offline = nil
		}
	}
}
