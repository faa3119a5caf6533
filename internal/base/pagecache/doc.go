// Package pagecache lets a sequential pass read a mapped file without displacing the pages that other reads need.
package pagecache
