package limits

import "time"

// retryWindowText is a variable only so that a test can link nodes whose retry table entries expire within seconds.
var retryWindowText = "5m"

// No attempt outlives the retry table entry of its write, because MaxRetryAge, MaxAppendTransitTime and
// MaxAppendQueueTime add up to less than RetryWindow. The rest allows for clocks of different rates.
var (
	// RetryWindow is the minimum time for which the log recognizes a write, unless its producer releases it.
	RetryWindow = parseRetryWindow()
	// MaxRetryAge (4 minutes) is the time after a write's first attempt from which the log refuses it as a new write.
	MaxRetryAge = RetryWindow * 4 / 5
	// MaxAppendTransitTime (45 s) limits the time from a gateway's measurement of that age to the receipt by a log node.
	MaxAppendTransitTime = RetryWindow * 3 / 20
	// MaxAppendQueueTime (10 s) limits the time from that receipt to the lookup in the retry table.
	MaxAppendQueueTime = RetryWindow / 30
)

func parseRetryWindow() time.Duration {
	window, err := time.ParseDuration(retryWindowText)
	if err != nil {
		panic(err)
	}
	return window
}
