package simulation

import (
	"bytes"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// appendRecord commits a record, and notifies each subscriber after its own delay.
func (c *cluster) appendRecord() {
	rows := make([]record.Row, 1+c.Random.IntN(3))
	for index := range rows {
		c.acknowledgeTimes = append(c.acknowledgeTimes, c.Now)
		rows[index] = c.drawRow(len(c.acknowledgeTimes))
	}
	c.log.Append(rows...)
	head := c.log.Head()
	c.TraceEvent("log: head %d", head)
	for _, o := range c.owners {
		o.scheduleHandler(c.drawLatency(), func() { o.receiveRecords(head) })
	}
	for _, q := range c.queryNodes {
		q.scheduleHandler(c.drawLatency(), func() { q.receiveRecords(head) })
	}
}

func (c *cluster) drawRow(position int) record.Row {
	row := record.Row{Key: []byte{byte('0' + c.Random.IntN(c.parameters.keyCount))}, Deleted: c.Random.Float64() < c.parameters.deleteRate}
	if !row.Deleted {
		row.Vector = vector.AsBytes(getIndexData().drawVector(c.Random))
		row.Attributes = bytes.Repeat([]byte{byte(position)}, c.Random.IntN(c.parameters.maxAttributeSize+1))
	}
	return row
}

// getHeadBefore returns the last position that was acknowledged before moment.
func (c *cluster) getHeadBefore(moment time.Duration) uint64 {
	count, _ := slices.BinarySearch(c.acknowledgeTimes, moment)
	return uint64(count)
}

func (c *cluster) scheduleTruncation(checkpoint uint64) {
	c.ScheduleEvent(c.DrawDuration(2*sealInterval), func() { c.truncatedPosition = max(c.truncatedPosition, checkpoint) })
}
