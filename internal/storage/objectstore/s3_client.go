package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

// s3Client signs requests for the bucket's region, which it learns from the first response that names another.
// minio-go's own discovery needs the permission s3:GetBucketLocation, or else does not follow status 301.
type s3Client struct {
	host         string
	options      minio.Options
	current      atomic.Pointer[regionalClient]
	retryTimeout time.Duration
	retryBudget  *retryBudget
	// isAnonymous is set if requests are not signed, as suffices for a public bucket.
	isAnonymous bool
	// hasAnswered is set by the first HTTP response.
	hasAnswered atomic.Bool
}

type regionalClient struct {
	*minio.Core
	region string
}

func newS3Client(parameters url.Values, retryTimeout time.Duration, logger *slog.Logger) (*s3Client, error) {
	endpoint, err := url.Parse(cmp.Or(parameters.Get("endpoint"),
		os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com"))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, errors.New("the endpoint must be http://HOST[:PORT] or https://HOST[:PORT]")
	}
	// MaxRetries counts attempts. minio-go would repeat no broken body, and would hide from Create that it has repeated a PUT.
	c := &s3Client{host: endpoint.Host, retryTimeout: retryTimeout, retryBudget: newRetryBudget(), options: minio.Options{Secure: endpoint.Scheme == "https", MaxRetries: 1}}
	transport, err := minio.DefaultTransport(c.options.Secure)
	if err != nil {
		return nil, err
	}
	if c.options.Creds, c.isAnonymous, err = selectCredentials(parameters.Get("credentials"), transport, logger); err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost, c.options.Transport = s3IdleConnectionCount, validatingTransport{transport}
	return c, c.setRegion(cmp.Or(parameters.Get("region"),
		os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION"), s3utils.GetRegionFromURL(*endpoint), "us-east-1"))
}

func (c *s3Client) setRegion(region string) error {
	options := c.options
	options.Region = region
	core, err := minio.NewCore(c.host, &options)
	if err == nil {
		// minio-go prefers Amazon's dual-stack hosts, which a VPC endpoint may not serve.
		core.SetS3EnableDualstack(strings.Contains(c.host, "dualstack."))
		c.current.Store(&regionalClient{core, region})
	}
	return err
}

// sendRequest calls send until it succeeds or its failure is final. The context of send ends when send returns, or after
// the time for a request that transfers size bytes.
func (c *s3Client) sendRequest(ctx context.Context, target requestTarget, size int64, send func(context.Context, *minio.Core) error) error {
	unansweredCount := 0
	policy := NewRetryPolicy(c.retryTimeout, func(err error) bool {
		if !c.hasAnswered.Load() {
			unansweredCount++
		}
		return isPermanentS3Error(err) || unansweredCount == maxUnansweredCount
	})
	policy.AttemptTimeout = s3RequestTimeout + time.Duration(size/s3MinTransferRate)*time.Second
	return policy.Run(ctx, func(ctx context.Context) error {
		return c.retryBudget.sendRequest(ctx, target, func() error { return c.sendToRegion(ctx, send) })
	})
}

// sendToRegion calls send, and once more if the server has refused the request and named another region.
func (c *s3Client) sendToRegion(ctx context.Context, send func(context.Context, *minio.Core) error) error {
	client := c.current.Load()
	err := send(ctx, client.Core)
	response := minio.ToErrorResponse(err)
	if err == nil || response.StatusCode != 0 {
		c.hasAnswered.Store(true)
	}
	if isRegionMismatch(response, client.region) {
		if err = c.setRegion(response.Region); err == nil {
			err = send(ctx, c.current.Load().Core)
		}
	}
	if err = convertS3Error(err); c.isAnonymous && errors.Is(err, fs.ErrPermission) {
		return fmt.Errorf("%w (the request had no credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, AWS_PROFILE, or the parameter credentials=iam)", err)
	}
	return err
}

// isRegionMismatch ignores the region in answers such as 404 and 412, which show that the server accepted the signature.
func isRegionMismatch(response minio.ErrorResponse, region string) bool {
	return response.Region != "" && response.Region != region && response.StatusCode <= http.StatusForbidden
}
