package bench

import (
	"context"
	"errors"
	"io"
)

// runOverload offers a multiple of the ceiling rate, which it first measures unless config gives it.
func runOverload(ctx context.Context, config Config, progress io.Writer) (*Report, error) {
	if err := errors.Join(checkRange("overload-factor", config.OverloadFactor, 1, 100), checkRange("ceiling-rows-per-s", config.CeilingRowRate, 0, 1e8)); err != nil {
		return nil, err
	}
	var trials []TrialSummary
	if config.CeilingRowRate == 0 {
		ceilingConfig := config
		ceilingConfig.Duration = min(capacitySearchDuration, 4*config.Duration)
		ceiling, err := writeCapacity.findRate(ctx, ceilingConfig, progress)
		if err != nil || ceiling.ViolationCount > 0 {
			return ceiling, err
		}
		config.CeilingRowRate, trials = ceiling.AcknowledgedRowsPerS, ceiling.Trials
	}
	config.RowRate = config.OverloadFactor * config.CeilingRowRate
	report, err := runFixedRate(ctx, config, progress)
	if report != nil {
		report.CeilingRowsPerS, report.Trials = config.CeilingRowRate, trials
	}
	return report, err
}
