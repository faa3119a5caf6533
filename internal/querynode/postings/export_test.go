package postings

func (s *Searcher) SetMaxBlockCount(count int) { s.finder.refiner.scanner.maxBlockCount = count }
