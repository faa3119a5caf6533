package wal

const SpareFileCount = spareFileCount

var FormatFileName = formatFileName
