package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
)

// The sample stores RGB colors, so that a user can verify the search results and type a query.
var sampleCollection = client.Collection{Name: "colors", Dimension: 3, Metric: client.L2, ShardCount: 8}

const webSafeLevelCount = 6

const sampleCommands = `
Try these in another terminal:

  curl -s %[1]s/insert -H 'Content-Type: application/json' -d '{"rows": [{"key": "teal", "vector": [0, 128, 128]}]}'
  curl -s %[1]s/search -H 'Content-Type: application/json' -d '{"vector": [0, 120, 130], "top_k": 3, "consistency": "strong"}'
  curl -s %[1]s/search -H 'Content-Type: application/json' -d '{"vector": [0, 120, 130], "text": "dark green", "top_k": 3}'
  curl -s %[1]s/delete -H 'Content-Type: application/json' -d '{"keys": ["teal"]}'
  curl -s %[1]s/shards

`

// runSample loads the sample collection, shows an insert found by its vector and by its words, prints commands to try, and then shows an index.
func runSample(ctx context.Context, writer io.Writer, grpcAddress, httpAddress string) error {
	c, err := client.New(client.Config{Addresses: []string{grpcAddress}})
	if err != nil {
		return err
	}
	defer c.Close()
	if _, err := c.CreateCollection(ctx, sampleCollection); err != nil {
		return fmt.Errorf("create the sample collection: %w", err)
	}
	if err := createSampleTextIndex(ctx, c); err != nil {
		return fmt.Errorf("create the text index of the sample collection: %w", err)
	}
	rows := generateColors(webSafeLevelCount)
	for index, row := range rows {
		rows[index].Attributes = map[string]any{"palette": "web-safe", "name": nameColor(row.Vector)}
	}
	if _, err := c.Insert(ctx, sampleCollection.Name, rows); err != nil {
		return fmt.Errorf("load the sample collection: %w", err)
	}

	row := client.Row{Key: "tomato", Vector: []float32{255, 99, 71}, Attributes: map[string]any{"palette": "css", "name": "tomato red"}}
	query := client.Query{Vector: []float32{250, 100, 70}, TopK: 3}
	startTime := time.Now()
	if _, err := c.Insert(ctx, sampleCollection.Name, []client.Row{row}); err != nil {
		return fmt.Errorf("insert into the sample collection: %w", err)
	}
	insertDuration := time.Since(startTime)
	result, err := c.Search(ctx, sampleCollection.Name, query)
	if err != nil {
		return fmt.Errorf("search the sample collection: %w", err)
	}
	searchDuration := time.Since(startTime) - insertDuration

	var text strings.Builder
	fmt.Fprintf(&text, "\nLoaded %d RGB colors into the collection %q.\n", len(rows), sampleCollection.Name)
	fmt.Fprintf(&text, "Inserted %q = %s, durable in %.1f ms.\n", row.Key, formatJSON(row.Vector), 1000*insertDuration.Seconds())
	fmt.Fprintf(&text, "Searched for %s right after it, answered in %.1f ms:\n\n", formatJSON(query.Vector), 1000*searchDuration.Seconds())
	if err := printHits(&printer{writer: &text}, result); err != nil {
		return err
	}
	textQuery := client.Query{Text: "Red tomatoes", TopK: 3}
	if result, err = c.Search(ctx, sampleCollection.Name, textQuery); err != nil {
		return fmt.Errorf("search the sample collection by text: %w", err)
	}
	fmt.Fprintf(&text, "\nSearched their names for %q:\n\n", textQuery.Text)
	if err := printHits(&printer{writer: &text}, result); err != nil {
		return err
	}
	fmt.Fprintf(&text, sampleCommands, "http://"+httpAddress+"/v1/collections/"+sampleCollection.Name)
	if _, err = io.WriteString(writer, text.String()); err != nil {
		return err
	}
	return runIndexSample(ctx, writer, c)
}

// createSampleTextIndex returns once the index of the colors' names is ready.
func createSampleTextIndex(ctx context.Context, c *client.Client) error {
	index, err := c.CreateTextIndex(ctx, sampleCollection.Name, client.TextIndexOptions{Attributes: []string{"name"}})
	for err == nil && index.State != client.IndexReady {
		if err = wait.Sleep(ctx, indexPollInterval); err == nil {
			index, err = c.DescribeTextIndex(ctx, sampleCollection.Name)
		}
	}
	return err
}

// nameColor returns a name such as "dark cyan". The hue is that of the channels that are nearly the brightest.
func nameColor(channels []float32) string {
	hueIndex := 0
	for index, level := range channels {
		if level >= 0.75*slices.Max(channels) {
			hueIndex |= 1 << index
		}
	}
	hue := [...]string{1: "red", "green", "yellow", "blue", "magenta", "cyan", "gray"}[hueIndex]
	switch {
	case slices.Max(channels) < 128:
		return "dark " + hue
	case slices.Min(channels) >= 128:
		return "light " + hue
	default:
		return hue
	}
}

// generateColors returns the colors with levelCount evenly spaced levels in each channel.
func generateColors(levelCount int) []client.Row {
	getLevel := func(index int) int { return index % levelCount * 255 / (levelCount - 1) }
	rows := make([]client.Row, levelCount*levelCount*levelCount)
	for index := range rows {
		red, green, blue := getLevel(index/levelCount/levelCount), getLevel(index/levelCount), getLevel(index)
		rows[index] = client.Row{
			Key:    fmt.Sprintf("#%02x%02x%02x", red, green, blue),
			Vector: []float32{float32(red), float32(green), float32(blue)},
		}
	}
	return rows
}
