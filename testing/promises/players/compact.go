package main

// The optional forms of docs/protocol/protocol.md: short and compact Inputs, compact States, and the prediction that they need.

import (
	"bytes"
	"crypto/aes"
	"crypto/subtle"
	"encoding/binary"
	"math/rand/v2"
	"slices"
)

// Manner is how much of them a client uses.
type Manner int

const (
	plain  Manner = iota // Long Inputs, and no option.
	tagged               // It asks for compact States.
	brief                // It also predicts, and sends short and compact Inputs when the reference client would.
	eager                // It sends them at any time, even to an owner that cannot expand them.
)

const mostUnopened = 128

type Compact struct {
	manner        Manner
	widths        uint32
	shortsLeft    int  // How many more Inputs may be short.
	longsLeft     int  // How many must first be long.
	wasBrief      bool // The newest State was short or compact, with a credit of at most 32.
	hasMispredict bool
	unopened      int
	readsCodes    bool        // It names the extrapolation.
	fillerMarks   [][2]uint64 // The first and the last tick of each run in the State at hand.
}

// drawCompact leaves a client that sends rival inputs plain, since a compact Input builds on the one before.
func drawCompact(style string) Compact {
	it := Compact{manner: rand.N(tagged + 1)}
	if slices.Contains([]string{"honest", "carried", "roaming", "fast"}, style) && !hasContact { // It could not predict that.
		it.manner = rand.N(eager + 1)
	}
	if isSmall { // Some widths are often too narrow, so that compact and short Inputs take turns.
		it.widths = pick([]uint32{0x00288000, 0x02288000, 0x88888888, 0x01378001, 0x23588135})
		it.readsCodes = rand.N(3) > 0
	}
	return it
}

func (c *Compact) wantsStates() bool { return c.manner < brief || c.hasMispredict }

// options gives that byte of a long Input, and the widths.
func (c *Compact) options() []byte {
	options := []byte{0}
	if c.manner > plain && c.unopened < mostUnopened {
		options[0] |= 1
	}
	if c.manner >= brief {
		if options[0] |= 2; c.widths != 0 {
			options[0] |= 4
			options = le.AppendUint32(options, c.widths)
		}
	}
	return options
}

// packInputs gives the first input whole, and of each later one the bytes that differ.
func packInputs(inputs [][]byte) (body []byte) {
	for n, next := range inputs {
		if n == 0 {
			body = append(body, next...)
			continue
		}
		for i, mask := 0, 0; i < len(next); i++ {
			if i%8 == 0 {
				mask, body = len(body), append(body, 0)
			}
			if next[i] != inputs[n-1][i] {
				body = append(body, next[i])
				body[mask] |= 1 << (i % 8)
			}
		}
	}
	return
}

// Line is what names a connection in its Inputs.
type Line struct {
	connection  []byte
	shard, slot uint16
	sequence    uint32
}

func (l Line) longInput(kind byte, body []byte) []byte {
	if kind == 3 {
		body = append(body, make([]byte, 96-9-16-len(body))...)
	}
	return seal(l.connection, nonce(uint32(kind), 0, uint64(l.sequence)), pack(kind, l.shard, l.slot, l.sequence), body)
}

func (l Line) shortInput(confirmed uint64, omitted byte, inputs [][]byte) []byte {
	header := pack(0x80|byte(l.sequence&63), l.shard, l.slot, byte(confirmed))
	return seal(l.connection, nonce(0x80, l.sequence, confirmed), header, append([]byte{omitted}, packInputs(inputs)...))
}

// compactInput gives nil if a byte has changed by more than its width allows, or the rows do not fit. `last` is the input before the first.
func (l Line) compactInput(confirmed uint64, omitted byte, widths uint32, last []byte, inputs [][]byte) []byte {
	bits := 1<<37 | uint64(l.sequence&63)<<31 | confirmed&63<<25 | uint64(l.shard)<<12 | uint64(l.slot)
	var body []byte
	if omitted > 0 {
		bits, body = bits|1<<24, []byte{omitted}
	}
	for _, next := range inputs {
		row, at := uint64(0), uint32(0)
		for i, value := range next {
			width, change := widths>>(4*i)&15, 2*int(int8(value-last[i]))
			if change < -1<<width || change >= 1<<width {
				return nil
			}
			row, at = row|uint64(value)&(1<<width-1)<<at, at+width
		}
		body, last = append(body, le.AppendUint64(nil, row)[:max(1, (at+7)/8)]...), next
	}
	if l.shard > 4095 || l.slot > 4095 || 5+len(body)+16 > largestPacket {
		return nil
	}
	return seal(l.connection, nonce(0x20, l.sequence, confirmed), binary.BigEndian.AppendUint64(nil, bits)[3:], body)
}

// briefInput gives a short or a compact Input, or nil if this one is to be long.
func (c *Client) briefInput(base *held, inputs [][]byte) []byte {
	isSteady := c.shortsLeft > 0 && c.longsLeft <= 0 && len(inputs) <= 100
	c.shortsLeft, c.longsLeft = c.shortsLeft-1, c.longsLeft-1
	if c.wantsStates() || base == nil || c.unopened >= mostUnopened || c.manner == brief && !isSteady || c.manner == eager && rand.N(4) == 0 {
		return nil
	}
	omitted := rand.N(2) * max(0, len(inputs)-pick([]int{1, 4}))
	before := base.tick + uint64(omitted)
	isCalm := c.wasBrief && now()-c.heard < 0.12 && len(inputs) <= 24
	// An earlier connection may have sent the input of the first state's tick.
	if c.widths != 0 && before > c.held[Addr{}].tick && (isCalm || c.manner == eager) {
		if packet := c.compactInput(base.tick, byte(omitted), c.widths, input(c.number<<8, before), inputs[omitted:]); packet != nil {
			count("compact-in")
			return packet
		}
	}
	count("short-in")
	return c.shortInput(base.tick, byte(omitted), inputs[omitted:])
}

// expand gives the number that is nearest to `near` and ends in those `n` bits; of two, the lower.
func expand(bits uint64, n int, near uint64) uint64 {
	lowest := near - 1<<(n-1)
	return lowest + (bits-lowest)&(1<<n-1)
}

// openCompact gives a compact State's head, its nonce and its body, which is nil unless it opens.
func openCompact(connection []byte, newest [4]uint64, packet []byte) (head [4]uint64, nonce, body []byte) {
	length := len(packet) - 10
	if length < 1 || length > 16 {
		return
	}
	bits := uint64(binary.BigEndian.Uint16(packet))
	head = [4]uint64{newest[0] - (newest[0]^bits>>11)&1, expand(bits, 6, newest[1]), 0, newest[3]}
	nonce = pack(packet[:2], pack(head[3])[:3], uint32(head[0]), uint32(head[1]>>6))
	cipher, err := aes.NewCipher(deriveKey("surefoot 1 short tags", connection)[:16])
	must(err)
	block := func(first byte, last int) []byte {
		b := slices.Concat([]byte{first}, nonce, []byte{0, byte(last)})
		cipher.Encrypt(b, b)
		return b
	}
	body, mac := make([]byte, length), block(0x19, length)
	subtle.XORBytes(body, packet[2:2+length], block(1, 1))
	subtle.XORBytes(mac, mac, body)
	cipher.Encrypt(mac, mac)
	if subtle.XORBytes(mac, mac, block(1, 0)); !bytes.Equal(mac[:8], packet[2+length:]) {
		body = nil
	}
	return
}

// expandCompact gives the form and the body of the short State that a compact one stands for.
func expandCompact(header, body []byte) (form byte, short []byte) {
	bits, r := binary.BigEndian.Uint16(header), reader{body}
	if short = []byte{byte(bits >> 6 & 31)}; short[0] == 31 {
		if short = []byte{r.u8()}; short[0]>>6 == 3 {
			short = append(short, r.u8())
		}
	}
	if form = 1 + byte(bits>>12&1); bits>>13&1 == 0 {
		return form, append(short, r.b...)
	}
	if short = append(short, r.take(4)...); len(r.b) > 0 {
		short = append(append(short, form), r.b...)
	}
	return 3, short
}

func (c *Client) compactState(p packet) {
	if c.unopened >= mostUnopened {
		return
	}
	head, nonce, body := openCompact(c.connection, c.newest, p.bytes)
	if body == nil {
		c.unopened++
		return
	}
	if count("compact-out"); c.manner == plain {
		broken("C1", "session %d: it got a compact State, and had not asked for any", c.id)
	}
	// The header is part of this nonce, and no other packet's is as short.
	c.noteNonce(append(nonce, 0xff, 0xff, 0xff), p)
	form, short := expandCompact(p.bytes, body)
	c.shortState(&reader{short}, p, form, head)
}

// predict makes the state of a tick from the confirmed one, with the client's own inputs and the marked fillers.
func (c *Client) predict(tick uint64) *held {
	if c.manner < brief || c.confirmed == nil || tick < c.confirmed.tick || tick > c.confirmed.tick+1024 {
		return nil
	}
	it := *c.confirmed
	for it.tick < tick {
		it.tick++
		next := input(c.number<<8, it.tick)
		if slices.ContainsFunc(c.fillerMarks, func(run [2]uint64) bool { return run[0] <= it.tick && it.tick <= run[1] }) {
			clear(next)
		}
		c.step(&it.state, next)
	}
	return &it
}
