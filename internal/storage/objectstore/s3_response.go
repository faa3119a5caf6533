package objectstore

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"strings"
)

// maxDocumentSize exceeds a listing page of 1,000 keys of the maximum length.
const maxDocumentSize = 32 << 20

// rootNamesByParameter maps the query parameter that selects an operation to a substring of its result's root
// element. The whole name differs between servers, as in ListVersionsResult and ListBucketVersionsResult. A server without
// multipart uploads can answer their listing with a ListBucketResult.
var rootNamesByParameter = map[string]string{"list-type": "List", "versions": "List", "versioning": "Versioning", "uploads": "Result", "uploadId": "MultipartUpload"}

// responseHeaderKey is the context key of an *http.Header that receives the header of a response, which minio-go does not return.
type responseHeaderKey struct{}

// validatingTransport fails the responses that minio-go would misread. That library takes any status 200 for a stored
// object, any XML document for the last page of a listing, and any status 404 for an absent object.
type validatingTransport struct{ http.RoundTripper }

func (t validatingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.RoundTripper.RoundTrip(request)
	if err != nil || request.Method == http.MethodHead {
		return response, err
	}
	if header, isRequested := request.Context().Value(responseHeaderKey{}).(*http.Header); isRequested {
		*header = response.Header
	}
	isSuccess := response.StatusCode/100 == 2
	expectedRoot := getExpectedRootName(request, response.StatusCode)
	if expectedRoot == "" && (!isSuccess || request.Method == http.MethodGet) {
		// An object can have any content. minio-go requires its Last-Modified header, which an error lacks.
		return response, nil
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, maxDocumentSize))
	if _ = response.Body.Close(); err != nil {
		return nil, err
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	switch root := parseRootElement(body); {
	case isSuccess && root == "Error":
		// S3 can fail after it has sent the status line. AWS's SDKs also substitute this status.
		response.StatusCode = http.StatusInternalServerError
	case !isConfirmedWrite(request, response, body) && (expectedRoot == "" || !strings.Contains(root, expectedRoot)):
		return nil, fmt.Errorf("the response is not a valid S3 result: status %d, ETag %q, body %.100q", response.StatusCode, response.Header.Get("ETag"), body)
	}
	return response, nil
}

func isConfirmedWrite(request *http.Request, response *http.Response, body []byte) bool {
	switch request.Method {
	case http.MethodPut:
		isUpload := request.URL.RawQuery == ""
		return response.StatusCode == http.StatusOK && len(bytes.TrimSpace(body)) == 0 && (!isUpload || response.Header.Get("ETag") != "")
	case http.MethodDelete:
		return response.StatusCode == http.StatusNoContent
	default:
		return false
	}
}

// getExpectedRootName returns "" if the response needs no XML document.
func getExpectedRootName(request *http.Request, status int) string {
	// Callers take these statuses for facts about a key.
	if status == http.StatusForbidden || status == http.StatusNotFound || status == http.StatusPreconditionFailed {
		return "Error"
	}
	for parameter := range request.URL.Query() {
		if name := rootNamesByParameter[parameter]; name != "" && status/100 == 2 {
			return name
		}
	}
	return ""
}

// parseRootElement returns "" if document is not XML.
func parseRootElement(document []byte) string {
	for decoder := xml.NewDecoder(bytes.NewReader(document)); ; {
		token, err := decoder.Token()
		if element, isElement := token.(xml.StartElement); isElement || err != nil {
			return element.Name.Local
		}
	}
}
