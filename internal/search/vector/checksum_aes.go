//go:build goexperiment.simd && amd64 && !go1.27

package vector

import (
	"simd/archsimd"

	"github.com/gunnarsen-visual/veclog/internal/base/cast"
)

func detectChecksumKernels() []checksumKernel {
	if archsimd.X86.AVX2() && archsimd.X86.VAES() {
		return []checksumKernel{{"aes", computeChecksumAES, computeLoneDotsAndChecksumAES}}
	}
	return nil
}

// checksumLine holds eight AES states, or a round key for each.
type checksumLine = [4][8]uint32

// initialChecksumStates differ, so that equal changes to equal data in two lanes do not cancel.
var initialChecksumStates = func() (states checksumLine) {
	for index := range 32 {
		states[index/8][index%8] = uint32(index+1) * 0x9e3779b9
	}
	return states
}()

// computeChecksumAES uses each 16 bytes as the key of an AES round on one of eight states. A round is a bijection of
// both operands and spreads a changed byte over four, so no change of fewer than five bytes can leave a state equal.
func computeChecksumAES(seed uint32, data []byte) uint32 {
	return finishChecksumAES(&initialChecksumStates, seed, data)
}

// finishChecksumAES continues from states with data, which it pads with zeros.
func finishChecksumAES(states *checksumLine, seed uint32, data []byte) uint32 {
	lines := cast.Slice[checksumLine](data)
	var tail checksumLine
	copy(cast.Pointer[[128]byte](&tail)[:], data[128*len(lines):])
	state0 := archsimd.LoadUint32x8(&states[0]).Xor(archsimd.BroadcastUint32x8(seed)).AsUint8x32()
	state1 := archsimd.LoadUint32x8(&states[1]).AsUint8x32()
	state2 := archsimd.LoadUint32x8(&states[2]).AsUint8x32()
	state3 := archsimd.LoadUint32x8(&states[3]).AsUint8x32()
	for index := range lines {
		keys := &lines[index]
		state0, state1 = state0.AESEncryptOneRound(archsimd.LoadUint32x8(&keys[0])), state1.AESEncryptOneRound(archsimd.LoadUint32x8(&keys[1]))
		state2, state3 = state2.AESEncryptOneRound(archsimd.LoadUint32x8(&keys[2])), state3.AESEncryptOneRound(archsimd.LoadUint32x8(&keys[3]))
	}
	state0, state1 = state0.AESEncryptOneRound(archsimd.LoadUint32x8(&tail[0])), state1.AESEncryptOneRound(archsimd.LoadUint32x8(&tail[1]))
	state2, state3 = state2.AESEncryptOneRound(archsimd.LoadUint32x8(&tail[2])), state3.AESEncryptOneRound(archsimd.LoadUint32x8(&tail[3]))
	// After three more rounds, every word of a state depends on all of its bytes.
	var zero archsimd.Uint32x8
	for range 3 {
		state0, state1 = state0.AESEncryptOneRound(zero), state1.AESEncryptOneRound(zero)
		state2, state3 = state2.AESEncryptOneRound(zero), state3.AESEncryptOneRound(zero)
	}
	combined := state0.Xor(state1).Xor(state2.Xor(state3)).AsUint32x8()
	checksum := combined.GetLo().Xor(combined.GetHi()).GetElem(0)
	archsimd.ClearAVXUpperBits()
	return checksum
}

// computeLoneDotsAndChecksumAES fuses computeLoneDotsAVX2 with computeChecksumAES, so both overlap the waits for memory.
func computeLoneDotsAndChecksumAES(panel []panelLine, spans []querySpan, dots *[PanelRowCount]int32) uint32 {
	var states checksumLine
	clear(dots[:])
	stepCount, line, sums := len(panel)-termLineCount, cast.Pointer[checksumLine](&panel[0]), cast.Pointer[[4][8]int32](dots)
	state0, state1 := archsimd.LoadUint32x8(&initialChecksumStates[0]).AsUint8x32(), archsimd.LoadUint32x8(&initialChecksumStates[1]).AsUint8x32()
	state2, state3 := archsimd.LoadUint32x8(&initialChecksumStates[2]).AsUint8x32(), archsimd.LoadUint32x8(&initialChecksumStates[3]).AsUint8x32()
	for index := range spans {
		span := &spans[index]
		lanes0 := archsimd.BroadcastUint32x8(span.initialLanes[0]).AsInt16x16()
		lanes1, lanes2, lanes3 := lanes0, lanes0, lanes0
		codes := cast.Pointer[[quadSize]float32](&span.steps[0])
		for range min(spanSteps, stepCount-index*spanSteps) {
			query := archsimd.BroadcastFloat32x8(codes[0]).AsInt8x32()
			rows0, rows1, rows2, rows3 := archsimd.LoadUint32x8(&line[0]), archsimd.LoadUint32x8(&line[1]), archsimd.LoadUint32x8(&line[2]), archsimd.LoadUint32x8(&line[3])
			state0, lanes0 = state0.AESEncryptOneRound(rows0), lanes0.Add(rows0.AsUint8x32().DotProductPairsSaturated(query))
			state1, lanes1 = state1.AESEncryptOneRound(rows1), lanes1.Add(rows1.AsUint8x32().DotProductPairsSaturated(query))
			state2, lanes2 = state2.AESEncryptOneRound(rows2), lanes2.Add(rows2.AsUint8x32().DotProductPairsSaturated(query))
			state3, lanes3 = state3.AESEncryptOneRound(rows3), lanes3.Add(rows3.AsUint8x32().DotProductPairsSaturated(query))
			line, codes = advancePointer(line), advancePointer(codes)
		}
		ones := archsimd.BroadcastInt16x16(1)
		lanes0.DotProductPairs(ones).Add(archsimd.LoadInt32x8(&sums[0])).Store(&sums[0])
		lanes1.DotProductPairs(ones).Add(archsimd.LoadInt32x8(&sums[1])).Store(&sums[1])
		lanes2.DotProductPairs(ones).Add(archsimd.LoadInt32x8(&sums[2])).Store(&sums[2])
		lanes3.DotProductPairs(ones).Add(archsimd.LoadInt32x8(&sums[3])).Store(&sums[3])
	}
	state0.AsUint32x8().Store(&states[0])
	state1.AsUint32x8().Store(&states[1])
	state2.AsUint32x8().Store(&states[2])
	state3.AsUint32x8().Store(&states[3])
	archsimd.ClearAVXUpperBits()
	return finishChecksumAES(&states, 0, cast.Slice[byte](panel[stepCount:]))
}
