package faults

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
)

// Path is the path on a node's admin address that accepts a PUT of a JSON array of rules.
const Path = "/debug/faults"

const maxBodySize = 1 << 20

// ServeHTTP replaces the rules with those of the request body.
func (i *Injector) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var rules []Rule
	decoder := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxBodySize))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&rules); err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	for index, rule := range rules {
		if !slices.Contains(actions, rule.Action) {
			http.Error(writer, fmt.Sprintf("rule %d: action is %q, expected one of %q", index, rule.Action, actions), http.StatusBadRequest)
			return
		}
	}
	i.SetRules(rules...)
}

// SetRules replaces the rules of the node at adminAddress. Passing no rules clears them.
func SetRules(ctx context.Context, adminAddress string, rules ...Rule) error {
	body, err := json.Marshal(rules)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, "http://"+adminAddress+Path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	// A pooled connection could belong to an earlier process at the same address.
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		message, _ := io.ReadAll(io.LimitReader(response.Body, maxBodySize))
		return fmt.Errorf("set fault rules on %s: %s: %s", adminAddress, response.Status, bytes.TrimSpace(message))
	}
	return nil
}
