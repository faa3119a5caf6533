// Package synthetic generates unit vectors that are about as hard to search as image embeddings. Rows fall into a
// few overlapping topics, and the variance within a topic follows a power law.
//
// Component j of a row of dimension d starts as
//
//	(1.15 mean[j] + sqrt(0.2) topic[j]) / sqrt(d) + exp(0.15 scale) sqrt(weight[j]) noise[j]
//
// mean (one per seed), topic (one per topic), and scale and noise (one per row) are standard normal values from SplitMix64.
// weight[j] is (3 + r)^-1.5, scaled to a sum of 0.8, where r is the index of j in the topic's random order of the components.
// The row then goes through a Walsh-Hadamard transform, in blocks of 256 and of smaller powers of two for the rest, and is
// normalized. Queries have their own random streams.
package synthetic

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
)

const (
	// TopicCount is the number of topics among which FillRow and FillQuery choose.
	TopicCount = 4
	// UnseenTopic is a further topic, which models drift.
	UnseenTopic = TopicCount

	maxHadamardBlockSize = 256
	splitMixIncrement    = 0x9e3779b97f4a7c15
)

// The kinds of random stream.
const (
	meanStream = iota
	topicStream
	rowStream
	queryStream
)

// Generator derives any row or query from its index. It is immutable.
type Generator struct {
	seed      uint64
	dimension int
	topics    [TopicCount + 1]topic
}

// topic holds the mean and standard deviation of each component before the rotation.
type topic struct{ means, deviations []float32 }

// New returns the generator of vectors with the given positive dimension.
func New(seed uint64, dimension int) *Generator {
	g := &Generator{seed: seed, dimension: dimension}
	for index := range g.topics {
		g.topics[index] = g.newTopic(g.getStream(topicStream, uint64(index)))
	}
	return g
}

func (g *Generator) newTopic(stream uint64) topic {
	dimension := uint64(g.dimension)
	components := make([]uint64, dimension)
	var weightSum float64
	for index := range components {
		components[index] = uint64(index)
		weightSum += computeWeight(index)
	}
	slices.SortFunc(components, func(a, b uint64) int {
		return cmp.Compare(getWord(stream, dimension+a), getWord(stream, dimension+b))
	})
	t := topic{make([]float32, dimension), make([]float32, dimension)}
	for rank, component := range components {
		mean := float64(1.15*getNormal(g.getStream(meanStream, 0), component)) + float64(math.Sqrt(0.2)*getNormal(stream, component))
		t.means[component] = float32(mean / math.Sqrt(float64(dimension)))
		t.deviations[component] = float32(math.Sqrt(0.8 * computeWeight(rank) / weightSum))
	}
	return t
}

func computeWeight(rank int) float64 { return math.Pow(float64(3+rank), -1.5) }

// FillRow writes the row with the given index to output, whose length is the dimension.
func (g *Generator) FillRow(output []float32, index uint64) {
	stream := g.getStream(rowStream, index)
	g.fillVector(output, stream, g.chooseTopic(stream))
}

// FillQuery writes a held-out query to output: it has the distribution of the rows, and equals none of them.
func (g *Generator) FillQuery(output []float32, index uint64) {
	stream := g.getStream(queryStream, index)
	g.fillVector(output, stream, g.chooseTopic(stream))
}

// FillTopicRow is FillRow for a given topic from 0 to UnseenTopic.
func (g *Generator) FillTopicRow(output []float32, index uint64, topic int) {
	g.fillVector(output, g.getStream(rowStream, index), topic)
}

// FillTopicQuery is FillQuery for a given topic from 0 to UnseenTopic.
func (g *Generator) FillTopicQuery(output []float32, index uint64, topic int) {
	g.fillVector(output, g.getStream(queryStream, index), topic)
}

// Topic generates the rows and queries of one topic.
type Topic struct {
	generator *Generator
	index     int
}

// SelectTopic returns the topic with an index from 0 to UnseenTopic.
func (g *Generator) SelectTopic(index int) Topic { return Topic{g, index} }

// FillRow calls Generator.FillTopicRow.
func (t Topic) FillRow(output []float32, index uint64) {
	t.generator.FillTopicRow(output, index, t.index)
}

// FillQuery calls Generator.FillTopicQuery.
func (t Topic) FillQuery(output []float32, index uint64) {
	t.generator.FillTopicQuery(output, index, t.index)
}

// GetRowTopic returns the topic that FillRow uses for index.
func (g *Generator) GetRowTopic(index uint64) int {
	return g.chooseTopic(g.getStream(rowStream, index))
}

func (g *Generator) chooseTopic(stream uint64) int {
	return int(getWord(stream, uint64(g.dimension)) % TopicCount)
}

// fillVector rounds every product explicitly, which prevents fused multiply-adds on every architecture.
func (g *Generator) fillVector(output []float32, stream uint64, topic int) {
	output = output[:g.dimension]
	means, deviations := g.topics[topic].means[:len(output)], g.topics[topic].deviations[:len(output)]
	scale := float32(math.Exp(0.15*getNormal(stream, uint64(g.dimension)+1)) / fieldSumDeviation)
	for index := range output {
		output[index] = means[index] + float32(scale*deviations[index]*float32(sumFields(getWord(stream, uint64(index)))))
	}
	// The rotation preserves the length, so each block is normalized before it.
	length := math.Sqrt(sumSquares(output))
	for len(output) > 0 {
		blockSize := min(maxHadamardBlockSize, 1<<(bits.Len(uint(len(output)))-1))
		transformBlock(output[:blockSize], float32(1/(length*math.Sqrt(float64(blockSize)))))
		output = output[blockSize:]
	}
}

func sumSquares(values []float32) float64 {
	var sum0, sum1 float64
	for ; len(values) >= 2; values = values[2:] {
		sum0 += float64(values[0]) * float64(values[0])
		sum1 += float64(values[1]) * float64(values[1])
	}
	for _, value := range values {
		sum0 += float64(value) * float64(value)
	}
	return sum0 + sum1
}

// transformBlock applies the Walsh-Hadamard transform to block, whose length is a power of two, and multiplies it by scale.
func transformBlock(block []float32, scale float32) {
	stride := 1
	if len(block) >= 16 {
		// The loop below would spend the first two passes mostly on slicing.
		for rest := block; len(rest) >= 16; rest = rest[16:] {
			v := (*[16]float32)(rest)
			a0, a1, a2, a3 := transformFour(v[0], v[1], v[2], v[3])
			b0, b1, b2, b3 := transformFour(v[4], v[5], v[6], v[7])
			c0, c1, c2, c3 := transformFour(v[8], v[9], v[10], v[11])
			d0, d1, d2, d3 := transformFour(v[12], v[13], v[14], v[15])
			v[0], v[4], v[8], v[12] = transformFour(a0, b0, c0, d0)
			v[1], v[5], v[9], v[13] = transformFour(a1, b1, c1, d1)
			v[2], v[6], v[10], v[14] = transformFour(a2, b2, c2, d2)
			v[3], v[7], v[11], v[15] = transformFour(a3, b3, c3, d3)
		}
		stride = 16
	}
	for ; 4*stride <= len(block); stride *= 4 {
		for rest := block; len(rest) > 0; rest = rest[4*stride:] {
			first := rest[:stride]
			second, third, fourth := rest[stride:][:len(first)], rest[2*stride:][:len(first)], rest[3*stride:][:len(first)]
			for index := range first {
				first[index], second[index], third[index], fourth[index] = transformFour(first[index], second[index], third[index], fourth[index])
			}
		}
	}
	for index, value := range block[stride:] {
		block[index], block[stride+index] = block[index]+value, block[index]-value
	}
	for index := range block {
		block[index] *= scale
	}
}

func transformFour(first, second, third, fourth float32) (_, _, _, _ float32) {
	a, b, c, d := first+second, first-second, third+fourth, third-fourth
	return a + c, b + d, a - c, b - d
}

func (g *Generator) getStream(kind, index uint64) uint64 {
	return getWord(getWord(g.seed, kind), index)
}

// getWord returns output number counter, from 0, of SplitMix64 seeded with stream.
func getWord(stream, counter uint64) uint64 {
	word := stream + (counter+1)*splitMixIncrement
	word = (word ^ word>>30) * 0xbf58476d1ce4e5b9
	word = (word ^ word>>27) * 0x94d049bb133111eb
	return word ^ word>>31
}

// fieldSumDeviation is the standard deviation of sumFields.
const fieldSumDeviation = 37837.227

// sumFields returns the sum of the four 16-bit fields of word, less its mean.
func sumFields(word uint64) int64 {
	pairs := word&0x0000ffff_0000ffff + word>>16&0x0000ffff_0000ffff
	return int64(pairs&0xffffffff+pairs>>32) - 131070
}

// getNormal returns a value with nearly the standard normal distribution.
func getNormal(stream, counter uint64) float64 {
	return float64(sumFields(getWord(stream, counter))) / fieldSumDeviation
}
