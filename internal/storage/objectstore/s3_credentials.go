package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	// credentialsTimeout is below the timeout of the nodes' probes, so that the status names a source that hangs.
	credentialsTimeout = 4 * time.Second
	// minRefreshInterval separates the refreshes of credentials that are still valid.
	minRefreshInterval = 10 * time.Second
)

// ErrCredentials is wrapped by the error of a request that was not sent for lack of valid credentials.
var ErrCredentials = errors.New("cannot get S3 credentials")

// selectCredentials performs no I/O. Only the parameter iam, or a profile that AWS_PROFILE names, can select a source on the network.
// It does not use credentials.Chain, which answers the failure of every source with unsigned requests.
func selectCredentials(parameter string, transport http.RoundTripper, logger *slog.Logger) (_ *credentials.Credentials, isAnonymous bool, _ error) {
	// The S3 client's transport would refuse these responses, because they are not S3 results.
	provider := &fallbackProvider{client: &http.Client{Transport: transport}, logger: logger}
	switch parameter {
	case "", "env":
		keys := credentials.NewEnvAWS()
		value, err := keys.GetWithContext(nil)
		profile := os.Getenv("AWS_PROFILE")
		if profile == "" || !value.SignerType.IsAnonymous() {
			return keys, value.SignerType.IsAnonymous(), err
		}
		provider.source, provider.sourceName = &credentials.FileAWSCredentials{Profile: profile}, fmt.Sprintf("profile %q", profile)
	case "iam":
		// A role needs no stored keys. It is off by default, so that no process contacts a metadata service unless the URL asks
		// for that. Turn it on for a machine or pod that has a role. See journal/s3-credentials.md.
		isInstanceRole := cmp.Or(os.Getenv("AWS_WEB_IDENTITY_TOKEN_FILE"),
			os.Getenv("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"), os.Getenv("AWS_CONTAINER_CREDENTIALS_FULL_URI")) == ""
		if isInstanceRole && strings.EqualFold(os.Getenv("AWS_EC2_METADATA_DISABLED"), "true") {
			return nil, false, errors.New("credentials is iam, but AWS_EC2_METADATA_DISABLED is true and no web identity or container role is set")
		}
		provider.source, provider.sourceName = &credentials.IAM{}, "the IAM role"
	default:
		return nil, false, fmt.Errorf("credentials is %q, expected env or iam", parameter)
	}
	return credentials.New(provider), false, nil
}

// fallbackProvider returns the previous credentials until their expiration while their source fails. minio-go's cache
// refreshes after 80% of their lifetime, and fails every request from then on until a refresh succeeds.
// That cache serializes the calls of a provider, so this type needs no mutex.
type fallbackProvider struct {
	source     credentials.Provider
	sourceName string
	client     *http.Client
	logger     *slog.Logger

	value credentials.Value
	// refreshTime is the earliest time at which a valid value is refreshed.
	refreshTime time.Time
	// lastError is repeated until retryTime.
	lastError error
	retryTime time.Time
}

func (p *fallbackProvider) hasValidValue() bool {
	return p.value.AccessKeyID != "" && (p.value.Expiration.IsZero() || time.Now().Before(p.value.Expiration))
}

// IsExpired implements credentials.Provider.
func (p *fallbackProvider) IsExpired() bool {
	return !p.hasValidValue() || !time.Now().Before(p.refreshTime) && (p.lastError != nil || p.source.IsExpired())
}

// Retrieve implements credentials.Provider.
func (p *fallbackProvider) Retrieve() (credentials.Value, error) {
	return p.RetrieveWithCredContext(nil)
}

// RetrieveWithCredContext implements credentials.Provider. It uses no caller's context, because all callers share the result.
func (p *fallbackProvider) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	if !time.Now().Before(p.retryTime) {
		p.refreshValue()
	}
	if p.lastError != nil && !p.hasValidValue() {
		return credentials.Value{}, p.lastError
	}
	return p.value, nil
}

func (p *fallbackProvider) refreshValue() {
	ctx, cancel := context.WithTimeout(context.Background(), credentialsTimeout)
	defer cancel()
	value, err := p.source.RetrieveWithCredContext(&credentials.CredContext{Client: p.client, Context: ctx})
	p.refreshTime = time.Now().Add(minRefreshInterval)
	if err == nil && (value.AccessKeyID == "" || value.SecretAccessKey == "") {
		err = errors.New("it has no access key; a profile needs keys, credential_process or SSO, and role_arn is not supported")
	}
	if err == nil {
		p.value, p.lastError = value, nil
		return
	}
	// The cause is flattened, because callers take fs.ErrPermission and fs.ErrNotExist for facts about an object.
	p.lastError = fmt.Errorf("%w from %s: %s", ErrCredentials, p.sourceName, err.Error())
	if ctx.Err() != nil {
		// The requests that have waited for this refresh must not wait for one more each.
		p.retryTime = time.Now().Add(time.Second)
	}
	if p.hasValidValue() {
		p.logger.Warn("cannot refresh the S3 credentials, so requests use the previous ones", "expiration", p.value.Expiration, "error", p.lastError)
	}
}
