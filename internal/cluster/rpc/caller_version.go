package rpc

import (
	"strconv"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
)

// The feature version rises without waiting for a drained node, which may only be paused or cut off. Its callees must therefore refuse it:
//
//  1. A gateway of an earlier release is paused, and is drained so that the upgrade can complete.
//  2. The version rises, and clients begin to store what only the new release understands.
//  3. The gateway resumes. It cannot register, but a client still has its address, and it misreads and overwrites those rows.

const versionHeader = "veclog-feature-version"

var latestVersionText = strconv.Itoa(int(feature.Latest))

// getCallerVersion returns the highest version that the caller may support. Builds below version 6 state only an identity.
func getCallerVersion(header metadata.MD) feature.Version {
	if len(header[identityHeader]) == 0 {
		return feature.Latest
	}
	for _, text := range header[versionHeader] {
		if version, err := strconv.ParseUint(text, 10, 32); err == nil {
			return feature.Version(version)
		}
	}
	return feature.Version5
}

// checkCallerVersion returns a retryable error, so that a client of the outdated gateway moves to another.
func checkCallerVersion(callerVersion, clusterVersion feature.Version) error {
	if callerVersion < clusterVersion {
		return status.Errorf(codes.Unavailable, "the caller runs a release that does not support the cluster's feature version %d; upgrade it", clusterVersion)
	}
	return nil
}

// endOutdatedStreams repeats the check for each message of an older build, whose stream can be older than the version.
func endOutdatedStreams(getVersion func() feature.Version) grpc.StreamServerInterceptor {
	return func(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
		header, _ := metadata.FromIncomingContext(stream.Context())
		if callerVersion := getCallerVersion(header); callerVersion < feature.Latest {
			stream = olderStream{stream, callerVersion, getVersion}
		}
		return handle(service, stream)
	}
}

type olderStream struct {
	grpc.ServerStream
	callerVersion feature.Version
	getVersion    func() feature.Version
}

func (s olderStream) RecvMsg(message any) error {
	if err := s.ServerStream.RecvMsg(message); err != nil {
		return err
	}
	return checkCallerVersion(s.callerVersion, s.getVersion())
}
