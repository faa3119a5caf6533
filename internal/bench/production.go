package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/pflag"
)

func (c *Config) registerProductionFlags(flags *pflag.FlagSet) {
	c.registerLoadFlags(flags)
	c.registerPhaseFlags(flags)
	flags.BoolVar(&c.WritesNewKeys, "new-keys", c.WritesNewKeys, "insert new keys, so that the collection grows, instead of overwriting the preloaded ones in turn")
	flags.BoolVar(&c.HasColdFilters, "cold-filters", false, "send the first filter after the preload, so that the measurement includes the build of the term index")
	flags.BoolVar(&c.HasTextIndex, "text-index", false, "give the rows 40 keywords and the collection a text index of them, and make the probes search by keywords")
	flags.StringArrayVar(&c.Phases, "phase", nil,
		"flags of one measurement, such as '--rows-per-s 0 --find-capacity'; repeat it for several measurements after one preload")
}

func (c *Config) registerPhaseFlags(flags *pflag.FlagSet) {
	flags.BoolVar(&c.FindsCapacity, "find-capacity", c.FindsCapacity, "find the highest sustained search rate")
	c.registerCapacitySearchFlags(flags)
	c.registerFilterCostFlags(flags)
}

// parsePhase returns a copy of c with the flags of phase applied.
func (c Config) parsePhase(phase string) (Config, error) {
	flags := pflag.NewFlagSet("phase", pflag.ContinueOnError)
	flags.SetOutput(io.Discard)
	c.registerTrialFlags(flags)
	c.registerPhaseFlags(flags)
	err := flags.Parse(strings.Fields(phase))
	if err == nil && flags.NArg() > 0 {
		err = fmt.Errorf("%q is not a flag", flags.Arg(0))
	}
	if err == nil && c.FindsCapacity {
		err = c.validateCapacitySearch()
	}
	if err = cmp.Or(err, c.validate(), checkRange("trials", c.TrialCount, 1, 100)); err != nil && phase != "" {
		err = fmt.Errorf("--phase %q: %w", phase, err)
	}
	return c, err
}

// runProduction preloads one collection, measures each phase on it, and finally checks every key.
func runProduction(ctx context.Context, config Config, progress io.Writer) (*Report, error) {
	if !config.WritesNewKeys {
		config.KeyCount = cmp.Or(config.KeyCount, config.PreloadRowCount)
	}
	if len(config.Phases) == 0 {
		config.Phases = []string{""}
	}
	// The target must suit every phase.
	targetConfig := config
	var phases []Config
	for _, flags := range config.Phases {
		phase, err := config.parsePhase(flags)
		if err != nil {
			return nil, err
		}
		phases = append(phases, phase)
		targetConfig.ProbeRate, targetConfig.Duration = max(targetConfig.ProbeRate, phase.ProbeRate), max(targetConfig.Duration, phase.Duration)
		if targetConfig.addFilterAttributes(&phase); phase.FilteredSearchFraction > 0 && !config.HasColdFilters {
			targetConfig.earlyFilterKinds = append(targetConfig.earlyFilterKinds, phase.getFilterKindNames()...)
		}
	}
	return useTarget(ctx, targetConfig, progress, func(t *target) (report *Report, err error) {
		for index, phase := range phases {
			if report != nil && config.HandlePhaseReport != nil {
				if err := config.HandlePhaseReport(report); err != nil {
					return nil, err
				}
			}
			fmt.Fprintf(progress, "phase %d of %d %s\n", index+1, len(phases), config.Phases[index])
			if report, err = t.measurePhase(ctx, phase); report != nil {
				report.Phase = config.Phases[index]
			}
			if err != nil || report.ViolationCount > 0 {
				return report, err
			}
		}
		return report, t.checkAllKeys(ctx, report)
	})
}

// measurePhase treats a capacity search without a sustained trial as a result, so that the later phases still run.
func (t *target) measurePhase(ctx context.Context, config Config) (*Report, error) {
	if config.MeasuresFilterCosts {
		return t.measureFilterCosts(ctx, config)
	}
	if !config.FindsCapacity {
		return t.measureTrial(ctx, config)
	}
	report, err := searchCapacity.findRateOnTarget(ctx, config, t)
	if errors.Is(err, errNotSustained) {
		report.Error, err = err.Error(), nil
	}
	return report, err
}
