//go:build !linux

package postings

func requestHugePages([]byte) {}
