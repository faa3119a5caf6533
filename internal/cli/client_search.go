package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/gateway/decode"
)

func newSearchCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "search COLLECTION", Short: "Find the rows nearest to a vector or to a stored row, or those that match a text", Args: requireArguments,
		Example: "  veclog search photos --vector 0.1,0.7,0.2 --top-k 5\n  veclog search photos --key photo-1 --max-distance 0.05\n" +
			`  veclog search photos --text "red bicycle" --rank-by "text_score + log(1.0 + attributes.sales)"`,
	}
	var query client.Query
	flags := command.Flags()
	vectorText := flags.String("vector", "", vectorFlagUsage)
	flags.StringVar(&query.Key, "key", "", "search with the vector of the row with this `key`")
	registerTextFlags(flags, &query.Text, &query.TextOperator)
	flags.StringVar(&query.RankBy, "rank-by", "", "CEL `expression` over distance, text_score and attributes, by whose descending value the candidates are reordered")
	flags.IntVar(&query.CandidateCount, "candidate-count", 0, "length of each ranking that is fused or reordered (default 1000)")
	flags.IntVar(&query.TopK, "top-k", 10, "maximum number of hits")
	flags.StringVar(&query.Filter, "filter", "", filterFlagUsage)
	maxDistance := flags.Float32("max-distance", 0, "inclusive upper bound on the distance of a hit (default: none)")
	flags.BoolVar(&query.Exact, "exact", false, "bypass the collection's index")
	flags.Var((*recallFlag)(&query.TargetRecall), "target-recall", "target recall of this search, above 0 and at most 1 (default: the index's)")
	flags.IntVar(&query.Offset, "offset", 0, "number of hits to skip; on a collection with an index, it needs --page-token or --exact")
	flags.StringVar(&query.PageToken, "page-token", "", "with --offset, skip exactly the hits of the earlier pages: the next_page_token in the previous page's JSON")
	flags.StringVar(&query.GroupBy, "group-by", "", "return only the nearest rows of each value of this `attribute`")
	flags.IntVar(&query.GroupSize, "group-size", 0, "maximum number of hits of each group (default 1)")
	flags.BoolVar(&query.IncludeVector, "include-vector", false, "also print the vectors")
	flags.StringSliceVar(&query.OutputAttributes, "output-attributes", nil, outputAttributesFlagUsage)
	flags.BoolVar(&query.Profile, "profile", false, "also print what the search has cost on each query node")
	read := registerReadFlags(flags)
	command.MarkFlagsOneRequired("vector", "key", "text")
	command.MarkFlagsMutuallyExclusive("vector", "key")
	return bindClientAction(command, func(ctx context.Context, c *client.Client, output *printer, arguments []string) (err error) {
		if err := checkPositiveFlags(flags, "top-k", "group-size", "candidate-count"); err != nil {
			return err
		}
		if flags.Changed("vector") {
			if query.Vector, err = parseVector(*vectorText); err != nil {
				return err
			}
		}
		if flags.Changed("max-distance") {
			query.MaxDistance = maxDistance
		}
		result, err := c.Search(ctx, arguments[0], query, read.getOptions()...)
		if err != nil {
			return err
		}
		return printHits(output, result)
	})
}

func printHits(output *printer, result client.SearchResult) error {
	return output.printResult(result, buildSearchTable(output, result)...)
}

// buildSearchTable formats nothing if output does not print tables.
func buildSearchTable(output *printer, result client.SearchResult) [][]any {
	if output.useJSON {
		return nil
	}
	hits, table := result.Hits, [][]any{{"KEY", "DISTANCE", "ATTRIBUTES"}}
	hasScores := len(hits) > 0 && hits[0].Score != nil
	if hasScores {
		table[0] = slices.Insert(table[0], 1, any("SCORE"))
	}
	if len(hits) > 0 && hits[0].Vector != nil {
		table[0] = append(table[0], "VECTOR")
	}
	for _, hit := range hits {
		cells := []any{hit.Key, fmt.Sprintf("%.6g", hit.Distance), formatJSON(hit.Attributes)}
		if hit.Score != nil {
			cells = slices.Insert(cells, 1, any(fmt.Sprintf("%.6g", *hit.Score)))
		} else if hasScores {
			cells = slices.Insert(cells, 1, any("-"))
		}
		if hit.Vector != nil {
			cells = append(cells, formatJSON(hit.Vector))
		}
		table = append(table, cells)
	}
	if len(result.Profile) > 0 {
		// An empty line ends the alignment of the columns.
		table = append(table, nil, []any{"NODE", "SHARDS", "OUTCOME", "START MS", "DURATION MS", "METHOD", "QUEUE MS", "CPU MS", "LISTS", "ENTRIES", "VECTORS"})
	}
	for _, call := range result.Profile {
		table = append(table, []any{
			call.Node, call.ShardCount, call.Outcome, call.StartMs, call.DurationMs, call.Method, call.QueueMs, call.CPUMs, call.ListCount, call.EntryCount, call.VectorCount,
		})
	}
	return table
}

func newBatchSearchCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "batch-search COLLECTION FILE", Short: "Run many searches in one call", Args: requireArguments,
		Long:    "Run many searches in one call. Each line of FILE, or of the standard input for -, is the JSON body of an HTTP search.",
		Example: `  echo '{"key": "photo-1", "top_k": 5, "group_by": "shoot"}' | veclog batch-search photos -`,
	}
	read := registerReadFlags(command.Flags())
	return bindClientAction(command, func(ctx context.Context, c *client.Client, output *printer, arguments []string) error {
		queries, err := readQueries(command.InOrStdin(), arguments[1])
		if err != nil {
			return err
		}
		results, err := c.BatchSearch(ctx, arguments[0], queries, read.getOptions()...)
		if err != nil {
			return err
		}
		var table [][]any
		for index, result := range results {
			table = append(append(table, []any{fmt.Sprint("Search ", index)}), buildSearchTable(output, result)...)
		}
		return output.printResult(map[string]any{"results": results}, table...)
	})
}

func readQueries(input io.Reader, path string) (queries []client.Query, err error) {
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		input = file
	}
	// JSON takes up to 5 times the bytes of the request.
	const maxSize = 5 * limits.MaxMessageSize
	data, err := io.ReadAll(io.LimitReader(input, maxSize+1))
	if err != nil {
		return nil, err
	} else if len(data) > maxSize {
		return nil, fmt.Errorf("%s has more than %d bytes", path, maxSize)
	}
	for index, line := range bytes.Split(data, []byte("\n")) {
		if len(bytes.TrimSpace(line)) > 0 {
			query, err := parseQuery(line)
			if err != nil {
				return nil, fmt.Errorf("%s, line %d: %w", path, index+1, err)
			}
			queries = append(queries, query)
		}
	}
	return queries, nil
}

func parseQuery(line []byte) (client.Query, error) {
	request := &veclogv1.SearchRequest{}
	if err := decode.UnmarshalJSON(line, request); err != nil {
		return client.Query{}, err
	}
	switch {
	case len(request.Positions) > 0:
		return client.Query{}, errors.New("positions is set, expected none: use --position")
	case request.Consistency != "":
		return client.Query{}, fmt.Errorf("consistency is %.64q, expected none: use --consistency", request.Consistency)
	case request.ExpectedId != "":
		return client.Query{}, fmt.Errorf("expected_id is %.64q, expected none", request.ExpectedId)
	// The client library would replace an explicit zero with the default.
	case request.TopK != nil && *request.TopK == 0:
		return client.Query{}, errors.New("top_k is 0, expected a positive value")
	case request.GroupSize != nil && *request.GroupSize == 0:
		return client.Query{}, errors.New("group_size is 0, expected a positive value")
	case request.CandidateCount != nil && *request.CandidateCount == 0:
		return client.Query{}, errors.New("candidate_count is 0, expected a positive value")
	case request.TargetRecall != nil && *request.TargetRecall == 0:
		return client.Query{}, errors.New("target_recall is 0, expected a positive value")
	case request.OmitAttributes && len(request.OutputAttributes) > 0:
		return client.Query{}, errors.New("omit_attributes and output_attributes are both set, expected at most one of them")
	case request.OmitAttributes:
		request.OutputAttributes = []string{}
	}
	return client.Query{
		Vector: request.Vector, Key: request.Key, TopK: int(request.GetTopK()), Filter: request.Filter, MaxDistance: request.MaxDistance,
		Text: request.Text, TextOperator: request.TextOperator, RankBy: request.RankBy, CandidateCount: int(request.GetCandidateCount()),
		Exact: request.Exact, TargetRecall: request.GetTargetRecall(), Offset: int(request.Offset), PageToken: request.PageToken, GroupBy: request.GroupBy,
		GroupSize: int(request.GetGroupSize()), IncludeVector: request.IncludeVector, OutputAttributes: request.OutputAttributes, Profile: request.Profile,
	}, nil
}
