package main

// The client's own functions, against the test vectors of both protocols' pages.

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"os"
	"reflect"
	"strings"
)

// vectorsOf reads the last block of a page, in which a name takes 16 columns.
func vectorsOf(page string) map[string][]byte {
	text, err := os.ReadFile(page)
	must(err)
	blocks, vectors, name := strings.Split(string(text), "```text\n"), map[string][]byte{}, ""
	for _, line := range strings.Split(strings.Split(blocks[len(blocks)-1], "\n```")[0], "\n") {
		if line[0] != ' ' {
			name = strings.TrimSpace(line[:16])
		}
		more, _ := hex.DecodeString(line[16:])
		vectors[name] = append(vectors[name], more...)
	}
	return vectors
}

func fromHex(text string) []byte {
	it, err := hex.DecodeString(text)
	must(err)
	return it
}

type Expect func(name string, got, wanted any)

func checkVectors(docs string) (exit int) {
	expect := func(name string, got, wanted any) {
		if !reflect.DeepEqual(got, wanted) {
			exit = 1
			fmt.Printf("vector `%s`: the client has %x, and the page %x\n", name, got, wanted)
		}
	}
	checkPackets(vectorsOf(docs+"/protocol/protocol.md"), expect)
	checkViews(vectorsOf(docs+"/protocol/view-protocol.md"), expect)
	return
}

func checkPackets(v map[string][]byte, expect Expect) {
	made := func(name string, got []byte) { expect(name, got, v[name]) }
	key := deriveKey("surefoot 1 connection", pack(bytes.Repeat([]byte{0x22}, 16), uint64(0x0102030405060708), uint32(3), uint64(1e9)))[:16]
	made("connection key", key)
	made("short-tag key", deriveKey("surefoot 1 short tags", key)[:16])

	line := func(number uint32) Line { return Line{key, 5, 6, number} }
	two := [][]byte{[]byte("0123456789"), []byte("0x2345678y")}
	made("input", line(1).longInput(2, pack(fromHex("010900ac0202"), packInputs(two))))
	made("short input", line(3).shortInput(300, 2, two))
	small, form := [][]byte{fromHex("f010027ffe01"), fromHex("2011fd7f0c01"), fromHex("d50f057ff101")}, Compact{manner: brief, widths: 0x00070638}
	made("options", line(4).longInput(2, pack(fromHex("0109"), form.options(), fromHex("ac0201"), small[0])))
	made("compact input", line(5).compactInput(300, 1, form.widths, small[0], small[1:]))
	made("compact next", line(6).compactInput(302, 0, form.widths, small[1], small[2:]))

	state := make([]byte, 128)
	(&reader{fromHex("010102aa")}).delta(state)
	digest := hex.EncodeToString(pack(digestOf(state)))
	for name, wanted := range map[string]string{
		"compact delta": "304 1 0f01010102aa", "compact news": "305 3 0f" + digest + "0102010102aa",
		"compact steps": "306 2 0f1234", "compact slow": "308 3 cf28" + digest,
	} {
		head, _, body := openCompact(key, [4]uint64{3, 303, 2, 2}, v[name])
		form, short := expandCompact(v[name], body)
		expect(name, fmt.Sprintf("%d %d %x", head[1], form, short), wanted)
	}

	relays, bundle := deriveKey("surefoot 1 relays", bytes.Repeat([]byte{0x11}, 32)), v["bundle"]
	expect("bundle", open(relays[:16], pack(bundle[:15], uint8(0)), bundle, 15)[4:],
		pack(pack(uint32(256 + (16-11)*4 + 3))[:3], []byte("the first packet"), pack(uint64(6<<29 + 2_000_000*256 + 255))[:5], []byte("second")))
}

func checkViews(v map[string][]byte, expect Expect) {
	key, table := bytes.Repeat([]byte{0x22}, 16), Table{}
	for _, it := range [][2]string{
		{"first view", "7 1001 [100 -200 300] 0102030405060708 00 00;9223372036854775808 990 [-5000 0 0] 0000000000000000 00 55;"},
		{"second view", "7 1006 [150 -200 271] ff02030405060708 00 00;"},
		{"third view", "7 1015 [240 -199 220] fe02030405060709 66 00;"},
		{"fourth view", "7 1041 [900 -200 300] 0102030405060708 00 00;{[{7 1031 0 [800 150 300]} {7 1021 0 [-40 -200 250]}] true}"},
	} {
		packet, got := v[it[0]], ""
		body := openView(key, packet).b
		table.take(le.Uint32(packet[15:]), le.Uint16(packet[19:]), le.Uint32(body[1:]), body[5:])
		for _, handle := range table.handles {
			if handle != nil {
				s := handle.last
				got += fmt.Sprintf("%d %d %v %x %02x %02x;", s.session, s.tick, s.position, s.bytes[:8], s.bytes[8], s.bytes[31])
				if handle.path.isCut {
					got += fmt.Sprint(handle.path)
				}
			}
		}
		expect(it[0], got, it[1])
	}
	watch := v["watch"]
	expect("watch", watchBody(10, pack(uint64(5)), true, table.Ack, Ack{}), open(key, pack(uint32(12), watch[17:29]), watch, 29))
}
