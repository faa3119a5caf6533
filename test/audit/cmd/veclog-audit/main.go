// Command veclog-audit records calls to a running cluster and checks them. It injects no faults itself.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	"github.com/gunnarsen-visual/veclog/test/audit"
)

const maxPrintedViolations = 50

func main() {
	config := audit.Config{}
	pflag.StringSliceVar(&config.GRPCAddresses, "grpc-address", nil, "gRPC addresses of the gateways; without any, only check --history")
	pflag.StringSliceVar(&config.HTTPAddresses, "http-address", nil, "HTTP addresses of the gateways")
	pflag.StringVar(&config.Python, "python", "", "Python interpreter that can import veclog")
	pflag.StringVar(&config.ObjectStore, "object-store", "", "URL of the cluster's object store, to read flushed rows from")
	pflag.BoolVar(&config.HasText, "text", false, "give the collection a text index, and add keyword reads")
	pflag.BoolVar(&config.HasIndex, "index", false, "give the collection an index; query nodes need --index-training-rows below 500")
	pflag.BoolVar(&config.HasCatalogue, "catalogue", false, "add updates, conditions, deletes by filter, scans, result pages, aliases and snapshots, and end with a drop and an undrop")
	pflag.StringVar(&config.Binary, "veclog", "", "path of the veclog command, with which --catalogue also backs up the whole cluster and restores its collection")
	pflag.StringVar((*string)(&config.VectorType), "vector-type", "", "type of the collection: float32 (default), int8, or float16 without --object-store")
	pflag.Uint64Var(&config.Seed, "seed", 1, "seed of the calls")
	duration := pflag.Duration("duration", time.Minute, "duration of the load; SIGINT or SIGTERM ends it earlier")
	historyPath := pflag.String("history", "history.jsonl", "file that holds the recorded calls")
	pflag.Parse()

	var err error
	if len(config.GRPCAddresses) > 0 {
		err = recordAndCheck(config, *duration, *historyPath)
	} else {
		err = loadAndCheck(*historyPath)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "veclog-audit:", err)
		os.Exit(1)
	}
}

func recordAndCheck(config audit.Config, duration time.Duration, historyPath string) error {
	ctx, stopSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stopSignals()
	recorder, err := audit.NewRecorder(ctx, config)
	if err != nil {
		return err
	}
	fmt.Println("recording from", time.Now().Format(time.RFC3339Nano))
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	err = recorder.RunLoad(ctx)
	stopSignals()
	err = errors.Join(err, recorder.RecordFinalState(), recorder.Close())
	return errors.Join(err, audit.SaveHistory(historyPath, recorder.GetHistory()), checkHistory(recorder.GetHistory()))
}

func loadAndCheck(historyPath string) error {
	events, err := audit.LoadHistory(historyPath)
	if err != nil {
		return err
	}
	return checkHistory(events)
}

func checkHistory(events []audit.Event) error {
	violations := audit.CheckHistory(events)
	for _, violation := range violations[:min(len(violations), maxPrintedViolations)] {
		fmt.Println(violation)
	}
	fmt.Printf("%s; violations: %d\n", audit.SummarizeHistory(events), len(violations))
	if len(violations) > 0 {
		return errors.New("the history violates a guarantee")
	}
	return nil
}
