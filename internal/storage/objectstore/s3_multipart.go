package objectstore

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/minio/minio-go/v7"
)

// abortTimeout bounds the abort of a failed upload, which only frees space.
const abortTimeout = 5 * time.Second

// ErrAborted reports that another process has aborted an upload.
var ErrAborted = errors.New("the upload was aborted")

// Upload is a multipart upload that is neither complete nor aborted.
type Upload struct{ Key, ID string }

// CreateAbortably is Create as a multipart upload of one part, which no delayed request can complete after AbortUpload.
// It calls checkUpload once ListUploads shows the upload, and stores nothing if that fails. If the bucket
// refuses multipart uploads, it uses a PUT.
func (b *S3Bucket) CreateAbortably(ctx context.Context, key string, write func(io.Writer) error, checkUpload func(context.Context) error) error {
	return putCancelably(ctx, key, write, func(ctx context.Context, key string, write func(io.Writer) error) error {
		return b.store.spoolObject(ctx, write, func(content *spool, sha256Digest []byte, includesMD5 bool) error {
			err := b.uploadPart(ctx, key, content, sha256Digest, includesMD5, checkUpload)
			if isAbsentUpload(err) {
				return fmt.Errorf("%w: %w", ErrAborted, err)
			} else if !isRefusedOperation(err) {
				return err
			}
			if err := checkUpload(ctx); err != nil {
				return err
			}
			return b.store.putObject(ctx, key, content, sha256Digest, includesMD5, false)
		})
	})
}

// isRefusedOperation reports whether the server lacks an operation, or a policy denies it.
func isRefusedOperation(err error) bool {
	response, _ := errors.AsType[minio.ErrorResponse](err)
	return response.Code == minio.AccessDenied ||
		isPermanentS3Error(response) && slices.Contains([]int{http.StatusBadRequest, http.StatusMethodNotAllowed, http.StatusNotImplemented}, response.StatusCode)
}

func isAbsentUpload(err error) bool {
	response, _ := errors.AsType[minio.ErrorResponse](err)
	return response.Code == minio.NoSuchUpload
}

func (b *S3Bucket) uploadPart(ctx context.Context, key string, content *spool, sha256Digest []byte, includesMD5 bool, checkUpload func(context.Context) error) (err error) {
	s, upload := b.store, Upload{Key: key}
	partOptions := minio.PutObjectPartOptions{Sha256Hex: hex.EncodeToString(sha256Digest), DisableContentSha256: true}
	if partOptions.Md5Base64, err = encodeMD5(content, includesMD5); err != nil {
		return err
	}
	if err := s.client.sendRequest(ctx, requestTarget{operation: "CreateMultipartUpload", key: key}, 0, func(ctx context.Context, client *minio.Core) (err error) {
		if upload.ID, err = client.NewMultipartUpload(ctx, s.bucket, key, minio.PutObjectOptions{}); err == nil && upload.ID == "" {
			return errors.New("the response to the start of an upload has no UploadId")
		}
		return err
	}); err != nil {
		return err
	}
	defer func() {
		if err != nil {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortTimeout)
			defer cancel()
			_ = b.AbortUpload(ctx, upload)
		}
	}()
	if err := checkUpload(ctx); err != nil {
		return err
	}
	var part minio.ObjectPart
	if err := s.client.sendRequest(ctx, requestTarget{operation: "UploadPart", key: key}, content.size, func(ctx context.Context, client *minio.Core) (err error) {
		if part, err = client.PutObjectPart(ctx, s.bucket, key, upload.ID, 1, content.newReader(), content.size, partOptions); err == nil && part.ETag == "" {
			return errors.New("the response to the upload of a part has no ETag")
		}
		return err
	}); err != nil {
		return err
	}
	var options minio.PutObjectOptions
	options.SetMatchETagExcept("*")
	attemptCount := 0
	err = s.client.sendRequest(ctx, requestTarget{operation: "CompleteMultipartUpload", key: key}, content.size, func(ctx context.Context, client *minio.Core) error {
		attemptCount++
		_, err := client.CompleteMultipartUpload(ctx, s.bucket, key, upload.ID, []minio.CompletePart{{PartNumber: 1, ETag: part.ETag}}, options)
		return err
	})
	if attemptCount > 1 && (errors.Is(err, ErrExists) || isAbsentUpload(err)) {
		return s.compareObject(ctx, key, sha256Digest)
	}
	return err
}

// ListUploads returns the uploads whose keys start with prefix, or none if the bucket refuses their listing.
func (b *S3Bucket) ListUploads(ctx context.Context, prefix string) (uploads []Upload, _ error) {
	for page := (minio.ListMultipartUploadsResult{}); ; {
		keyMarker, uploadIDMarker := page.NextKeyMarker, page.NextUploadIDMarker
		if err := b.store.client.sendRequest(ctx, requestTarget{operation: "ListMultipartUploads", key: prefix}, 0, func(ctx context.Context, client *minio.Core) (err error) {
			page, err = client.ListMultipartUploads(ctx, b.store.bucket, prefix, keyMarker, uploadIDMarker, "", 0)
			return err
		}); isRefusedOperation(err) || isAbsentUpload(err) {
			return uploads, nil
		} else if err != nil {
			return nil, err
		}
		for _, upload := range page.Uploads {
			uploads = append(uploads, Upload{upload.Key, upload.UploadID})
		}
		if !page.IsTruncated || page.NextKeyMarker == "" {
			return uploads, nil
		}
	}
}

// AbortUpload also succeeds if the upload has ended, or if the bucket refuses aborts.
func (b *S3Bucket) AbortUpload(ctx context.Context, upload Upload) error {
	err := b.store.client.sendRequest(ctx, requestTarget{operation: "AbortMultipartUpload", key: upload.Key}, 0, func(ctx context.Context, client *minio.Core) error {
		err := client.AbortMultipartUpload(ctx, b.store.bucket, upload.Key, upload.ID)
		// minio-go gives this error no status, so it would be repeated.
		if isAbsentUpload(err) {
			return nil
		}
		return err
	})
	if isRefusedOperation(err) {
		return nil
	}
	return err
}
