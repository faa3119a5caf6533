//go:build goexperiment.simd && amd64 && !go1.27

package vector

import (
	"simd/archsimd"

	"github.com/gunnarsen-visual/veclog/internal/base/cast"
)

func detectChecksumKernels() (kernels []checksumKernel) {
	if archsimd.X86.AVX512() && archsimd.X86.AVX512VAES() {
		kernels = append(kernels, checksumKernel{"avx512", computeChecksumAVX512})
	}
	if archsimd.X86.AVX2() && archsimd.X86.VAES() {
		kernels = append(kernels, checksumKernel{"avx2", computeChecksumAVX2})
	}
	return kernels
}

// initialChecksumStates differ, so that equal changes to equal data in two lanes do not cancel.
var initialChecksumStates = func() (states [4][16]uint32) {
	for index := range 64 {
		states[index/16][index%16] = uint32(index+1) * 0x9e3779b9
	}
	return states
}()

// computeChecksumAVX512 uses each 16 bytes as the key of an AES round on one of 16 states. A round is a bijection of
// both operands and spreads a changed byte over four, so no change of fewer than five bytes can leave a state equal.
func computeChecksumAVX512(seed uint32, data []byte) uint32 {
	state0 := archsimd.LoadUint32x16(&initialChecksumStates[0]).Xor(archsimd.BroadcastUint32x16(seed)).AsUint8x64()
	state1 := archsimd.LoadUint32x16(&initialChecksumStates[1]).AsUint8x64()
	state2 := archsimd.LoadUint32x16(&initialChecksumStates[2]).AsUint8x64()
	state3 := archsimd.LoadUint32x16(&initialChecksumStates[3]).AsUint8x64()
	for ; len(data) >= 256; data = data[256:] {
		lines := cast.Pointer[[4][16]uint32]((*[256]byte)(data))
		state0, state1 = state0.AESEncryptOneRound(archsimd.LoadUint32x16(&lines[0])), state1.AESEncryptOneRound(archsimd.LoadUint32x16(&lines[1]))
		state2, state3 = state2.AESEncryptOneRound(archsimd.LoadUint32x16(&lines[2])), state3.AESEncryptOneRound(archsimd.LoadUint32x16(&lines[3]))
	}
	for ; len(data) > 0; data = data[min(64, len(data)):] {
		state0, state1, state2, state3 = state1, state2, state3, state0.AESEncryptOneRound(archsimd.LoadUint8x64SlicePart(data).AsUint32x16())
	}
	// After three more rounds, every word of a state depends on all of its bytes.
	var zero archsimd.Uint32x16
	for range 3 {
		state0, state1 = state0.AESEncryptOneRound(zero), state1.AESEncryptOneRound(zero)
		state2, state3 = state2.AESEncryptOneRound(zero), state3.AESEncryptOneRound(zero)
	}
	combined := state0.Xor(state1).Xor(state2.Xor(state3)).AsUint32x16()
	half := combined.GetLo().Xor(combined.GetHi())
	checksum := half.GetLo().Xor(half.GetHi()).GetElem(0)
	archsimd.ClearAVXUpperBits()
	return checksum
}

// computeChecksumAVX2 is computeChecksumAVX512 with eight states.
func computeChecksumAVX2(seed uint32, data []byte) uint32 {
	type line = [4][8]uint32
	lines, initial := cast.Slice[line](data), cast.Pointer[line](&initialChecksumStates)
	var tail line
	copy(cast.Pointer[[128]byte](&tail)[:], data[128*len(lines):])
	state0 := archsimd.LoadUint32x8(&initial[0]).Xor(archsimd.BroadcastUint32x8(seed)).AsUint8x32()
	state1 := archsimd.LoadUint32x8(&initial[1]).AsUint8x32()
	state2 := archsimd.LoadUint32x8(&initial[2]).AsUint8x32()
	state3 := archsimd.LoadUint32x8(&initial[3]).AsUint8x32()
	for index := range lines {
		keys := &lines[index]
		state0, state1 = state0.AESEncryptOneRound(archsimd.LoadUint32x8(&keys[0])), state1.AESEncryptOneRound(archsimd.LoadUint32x8(&keys[1]))
		state2, state3 = state2.AESEncryptOneRound(archsimd.LoadUint32x8(&keys[2])), state3.AESEncryptOneRound(archsimd.LoadUint32x8(&keys[3]))
	}
	state0, state1 = state0.AESEncryptOneRound(archsimd.LoadUint32x8(&tail[0])), state1.AESEncryptOneRound(archsimd.LoadUint32x8(&tail[1]))
	state2, state3 = state2.AESEncryptOneRound(archsimd.LoadUint32x8(&tail[2])), state3.AESEncryptOneRound(archsimd.LoadUint32x8(&tail[3]))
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
