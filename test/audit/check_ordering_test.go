package audit

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The second read is one position behind the first and within maxStaleness of that write, so only an earlier read of its gateway makes it a violation.
func TestCheckerRejectsOnlyAReadThatPrecedesAnEarlierReadOfItsGateway(t *testing.T) {
	key := newScriptedHistory().keys[0]
	// A read at a position sees the write whose version equals that position.
	addRead := func(h *scriptedHistory, name string, operation Operation, position int) *Event {
		request, response := Request{Operation: operation}, Response{Rows: []Row{buildRow(key, Attributes{Version: position})}}
		switch operation {
		case Get:
			request.Keys = []string{key}
		case Count:
			response = Response{RowCount: 1}
		case Search:
			request.Vector, request.TopK = generateVector(key, position), 1
			response.Rows[0].VectorHash = 0
		case Scan:
			request.ScanID, request.Limit = position, 2
		}
		h.addCall(name, request, position, response)
		return h.getEvent(name)
	}
	operations := []Operation{Get, Count, Search, Scan, Export}
	for _, first := range operations {
		for _, second := range operations {
			for name, test := range map[string]struct {
				gateway     string
				start       time.Duration
				isViolation bool
			}{
				"same gateway":  {"a", 21, true},
				"other gateway": {"b", 21, false},
				"concurrent":    {"a", 19, false},
			} {
				t.Run(fmt.Sprintf("%s then %s, %s", first, second, name), func(t *testing.T) {
					h := &scriptedHistory{indexes: map[string]int{}}
					for version := 1; version <= 2; version++ {
						h.addCall(fmt.Sprint("insert ", version), Request{Operation: Insert, Version: version, Keys: []string{key}}, version, Response{})
					}
					writeEnd := h.getEvent("insert 2").End
					read := addRead(h, "first", first, 2)
					read.Gateway, read.Start, read.End = "a", writeEnd+10, writeEnd+20
					read = addRead(h, "second", second, 1)
					read.Gateway, read.Start, read.End = test.gateway, writeEnd+test.start, writeEnd+30
					if test.isViolation {
						requireViolation(t, h.events, RuleMonotonicRead)
					} else {
						require.Empty(t, CheckHistory(h.events))
					}
				})
			}
		}
	}
}
