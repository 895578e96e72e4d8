package main

// The tester's own requests and checks. Their lines in the verdict end in "+".

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"
)

// hasty sends one try with a short deadline. Unless it succeeds, it returns 2 s after that deadline, as the manual asks.
func hasty(method, path string, body, answer any) (status int) {
	deadline := now() + pick([]float64{0.1, 0.3, 1})
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration((deadline+2-now())*1e9))
	defer cancel()
	if response, err := requestUntil(ctx, fmt.Sprint(uint64(deadline*100)), method, pick(config.APIs[:len(config.APIs)-1])+path, "admin", body); err == nil {
		if text, err := io.ReadAll(response.Body); err == nil && response.StatusCode < 300 {
			json.Unmarshal(text, answer)
			return response.StatusCode
		}
	}
	time.Sleep(time.Duration((deadline + 2 - now()) * 1e9))
	return 0
}

// register puts rising values, with no key and no revision. No read may show less than was confirmed or read before it.
func register(name uint32) func() {
	value := uint32(0)
	return func() {
		value++
		fact := Fact{0, value, 0, name, uint32(latest.Load().patches)}
		at := -int(name-999_999) * 1_000_000
		change := map[string]any{"min_mm": []int{at, 0, 0}, "max_mm": []int{at + 10, 10, 10}, "hex": hex.EncodeToString(pack(fact)), "game_version": fact.Patches + 1}
		began := now()
		if hasty("PUT", "/v1/facts/"+factName(name), change, &SavedFact{}) == 200 {
			note(Event{Kind: "register", Text: "put", Began: began, Client: name, ID: uint64(value)})
		}
		for range 2 {
			began, saved := now(), SavedFact{}
			if status, host := call("GET", "/v1/facts/"+factName(name), nil, &saved); status == 200 {
				note(Event{Kind: "register", Text: "get", Began: began, Host: host, Client: name, ID: uint64(unhex[Fact](saved.Hex).ID)})
			} else if status == 404 {
				note(Event{Kind: "register", Text: "get", Began: began, Host: host, Client: name})
			}
			sleep(0.1)
		}
	}
}

func hastyCommand() {
	s, id, receipt, began := pick(commanded()), ids.Add(1), Receipt{}, now()
	if s.role == "sleeping" {
		return
	}
	note(Event{Kind: "command", Session: s.id, ID: id})
	if hasty("POST", fmt.Sprint("/v1/players/", s.id, "/commands"), map[string]string{"key": fmt.Sprint("event-", id), "hex": hex.EncodeToString(pack(id, s.id))}, &receipt) == 200 {
		s.noteReceipt(Event{Began: began, ID: id}, receipt)
	} else {
		note(Event{Kind: "given-up", Session: s.id, ID: id})
	}
	sleep(0.25)
}

// expiring sends a fresh command with `expires` until it gets 200 or 410, which is final.
func expiring() {
	s, id := pick(commanded()), ids.Add(1)
	asked := []map[string]any{{"session": fmt.Sprint(s.id), "key": fmt.Sprint("event-", id), "hex": hex.EncodeToString(pack(id, s.id)), "expires": uint64(now()*100) + pick([]uint64{3, 30, 150, 500})}}
	note(Event{Kind: "command", Session: s.id, ID: id})
	for first, finals := now(), 0; !closed.Load() && finals < 2; {
		var answers []struct {
			Status  int
			Receipt Receipt
		}
		began := now()
		if status, host := call("POST", "/v1/commands", asked, &answers); status != 200 || answers[0].Status == 503 {
			continue
		} else if answers[0].Status == 200 {
			s.noteReceipt(Event{Began: began, ID: id, Host: host}, answers[0].Receipt)
			note(Event{Kind: "expiring", Text: "taken", Began: first, Session: s.id, ID: id, Host: host})
		} else {
			note(Event{Kind: "expiring", Text: fmt.Sprint(answers[0].Status), Began: first, Session: s.id, ID: id, Host: host})
		}
		finals++
		sleep(between(0, 0.5))
	}
}

// spared is kicked with a short deadline. Two seconds after that, or after the answer, no copy may end its next connection.
func spared(s *Session) {
	c := s.play("honest", between(0.2, 3))
	if note(Event{Kind: "held", Text: "A17+"}); c.end == "notice 3" || c.end == "dismissed 3" {
		broken("A17+", "session %d was ended by a kick that had been given up", s.id)
	}
	s.quit(c)
	hasty("POST", fmt.Sprint("/v1/players/", s.id, "/kick"), nil, &struct{}{})
}

// hoard gives one offline player commands until 4,096 wait. Each number is given once, and the next command gets 409.
func hoard() {
	const id, most = 77 << 40, 4096
	numbers, owners, began := map[int]uint64{}, map[uint64]int{}, now()
	for next := 0; next < most+64 && !closed.Load(); {
		var asked []map[string]any
		var answers []struct {
			Status  int
			Receipt Receipt
		}
		keys := []int{}
		for i := range 64 {
			keys = append(keys, next+i)
		}
		for range min(next, 8) {
			keys = append(keys, rand.N(min(next, most)))
		}
		for _, key := range keys {
			asked = append(asked, map[string]any{"session": fmt.Sprint(uint64(id)), "key": fmt.Sprint("hoard-", key), "hex": hex.EncodeToString(pack(uint64(key), uint64(id)))})
		}
		status, _ := call("POST", "/v1/commands", asked, &answers)
		isDone := status == 200
		for i, it := range answers {
			key, wrong := keys[i], ""
			if it.Status == 503 {
				isDone = false
				continue
			}
			if was, known := numbers[key]; key >= most && it.Status != 409 || key < most && it.Status != 200 {
				wrong = fmt.Sprintf("command %d of an offline player got %d", key, it.Status)
			} else if other, taken := owners[it.Receipt.Number]; key < most && (known && was != it.Receipt.Number || taken && other != key || it.Receipt.Number > uint64(next+64)) {
				wrong = fmt.Sprintf("command %d has number %d, after %d; command %d had that", key, it.Receipt.Number, was, other)
			} else if key < most {
				numbers[key], owners[it.Receipt.Number] = it.Receipt.Number, key
			}
			note(Event{Kind: "hoard", Began: began, Text: wrong})
		}
		if isDone {
			next += 64
		}
		sleep(0.7)
	}
	sleep(1e9)
}

func ownBackend() {
	untilClosed(hastyCommand)
	untilClosed(expiring)
	untilClosed(expiring)
	if !hasHoarded {
		hasHoarded = true
		if isLiving {
			untilClosed(counter)
		}
		untilClosed(hoard)
	}
	if isLiving {
		untilClosed(exportFacts)
		untilClosed(rewindTwice)
		for _, it := range registers {
			untilClosed(it)
		}
	}
}

var registers = []func(){register(1_000_000), register(1_000_001), register(1_000_002)}

var hasHoarded bool

var anyFault = []string{"single", "store", "beyond", "views", "factless"}

func judgeOwnWorld() {
	judgeClaims()
	all := &Story{role: "backend"}
	least := map[uint32]*Event{}
	for _, e := range global["register"] {
		if was := least[e.Client]; was != nil && e.Text == "get" && !lossBefore(e.At, "restore", "put-back", "adopt-store") && len(global["facts-lost"]) == 0 {
			all.hold("A17+", e.ID >= was.ID, e, "fact %d has value %d, after a %s of %d at %.3f s", e.Client, e.ID, was.Text, was.ID, was.At-epoch0)
		}
		if was := least[e.Client]; e.Text == "put" || was == nil {
			least[e.Client] = e
		}
	}
	for _, e := range global["hoard"] {
		if !lossBefore(e.At) {
			all.hold("A8+", e.Text == "", e, "")
		}
	}
	for _, e := range global["unavailable"] {
		all.hold("A1+", during(e.Began, e.At, anyFault...), e, "503, and nothing had failed")
		if !during(e.Began, e.At, "store", "beyond") {
			fmt.Printf("note: 503 at %.3f s after %.3f s from server %d: %s\n", e.At-epoch0, e.At-e.Began, e.Host>>16, e.Text)
		}
	}
}

func (s *Story) judgeOwn() {
	s.judgeRows()
	sentAt := map[uint64]float64{}
	for _, e := range s.of["command"] {
		sentAt[e.ID] = e.At
	}
	runs := []Run{}
	if len(s.stretches) > 0 {
		runs = s.stretches[len(s.stretches)-1].runs
	}
	place := func(id uint64) int {
		return slices.IndexFunc(runs, func(it Run) bool { return it.Who == isCommand && it.Tick == id })
	}
	for _, e := range s.of["given-up"] {
		i := place(e.ID)
		s.hold("A17+", i < 0 || len(global["loss"]) > 0 || !slices.ContainsFunc(runs[:i], func(it Run) bool { return it.Who == isCommand && sentAt[it.Tick] > e.At }), e, "command %d was given up, and was applied after a later one", e.ID)
	}
	for _, e := range s.of["expiring"] {
		if len(global["loss"]) > 0 {
			break
		} else if e.Text != "taken" {
			s.hold("A16+", e.Text == "410" && place(e.ID) < 0, e, "command %d was refused, and was applied", e.ID)
			continue
		}
		s.hold("A16+", !slices.ContainsFunc(s.of["expiring"], func(it *Event) bool { return it.ID == e.ID && it.Text != "taken" }), e, "command %d was both taken and refused", e.ID)
		if s.role == "sleeping" {
			wasOffline := slices.ContainsFunc(s.of["state"], func(it *Event) bool {
				return it.Text == "read" && !it.Online && it.At < e.Began && len(s.of["login"]) > 0 && s.of["login"][0].At < it.Began
			})
			s.hold("A16+", !wasOffline || e.At > global["end"][0].At, e, "command %d was taken for an offline player", e.ID)
		}
	}
	for _, e := range s.of["slowed"] {
		checked["slowed"]++
		s.hold("O30+", during(e.At-2, e.At, anyFault...), e, "its time was slowed to %d%%, and nothing had failed", e.Number)
	}
	for _, deletion := range s.of["delete"] {
		for _, e := range s.of["state"] {
			if e.Text == "row" && e.Acted > deletion.At+8 && len(global["loss"]) == 0 && !during(e.At-8, e.At, "store", "beyond") {
				s.hold("A12+", s.stretchOf(e).life.takenAt > deletion.Began, e, "its row outlived the deletion at %.3f s", deletion.At-epoch0)
			}
		}
	}
	// S7, from the player's own first login.
	if s.role != "reference" && s.role != "relayed" && len(s.of["login"]) > 0 && len(s.of["delete"]) == 0 && s.of["login"][0].Text == "" && len(s.of["admitted"]) > 0 && s.of["admitted"][0].Client == s.of["login"][0].Client {
		for _, e := range s.of["state"] {
			s.hold("S7+", float64(e.Steps) <= 101*max(0, e.At-s.of["login"][0].Began)+25, e, "it has made %d steps since its first login", e.Steps)
		}
	}
}
