package parallel

// FindFirst probes all candidates concurrently, and returns the first that passes, or the zero value once all have failed.
// It does not wait for the remaining probes. No candidate may be the zero value.
func FindFirst[Candidate comparable](candidates []Candidate, probe func(Candidate) bool) Candidate {
	var none Candidate
	results := make(chan Candidate, len(candidates))
	for _, candidate := range candidates {
		go func() {
			if !probe(candidate) {
				candidate = none
			}
			results <- candidate
		}()
	}
	for range candidates {
		if candidate := <-results; candidate != none {
			return candidate
		}
	}
	return none
}
