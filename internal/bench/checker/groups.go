package checker

// GroupAttribute is the group_by of a Query with a GroupSize.
const GroupAttribute = "category"

// checkGroupSizes also records the distance from which each full group excludes its other rows.
func (s *searchCheck) checkGroupSizes(result Result) {
	s.groupCutoffs, s.groupsByKey = map[string]float64{}, map[string]string{}
	hitCounts := map[string]int{}
	for index, hit := range result.Hits {
		group := result.Groups[index]
		s.groupsByKey[hit.Key] = group
		if hitCounts[group]++; hitCounts[group] == s.query.GroupSize {
			s.groupCutoffs[group] = float64(hit.Distance) - s.checker.GetTolerance()
		} else if hitCounts[group] > s.query.GroupSize {
			s.checker.ReportViolation(WrongCount, "search returned %d hits of group %q for group_size %d", hitCounts[group], group, s.query.GroupSize)
		}
	}
}

func (s *searchCheck) matchesGroup(v *version, hit Hit) bool {
	return s.query.GroupSize == 0 || s.groupsByKey[hit.Key] == s.checker.computeCategory(versionID{v.key, v.sequence})
}

// isBeyondFullGroup reports whether the group of v has GroupSize hits that are no farther than distance.
func (s *searchCheck) isBeyondFullGroup(v *version, distance float64) bool {
	if s.query.GroupSize == 0 {
		return false
	}
	cutoff, isFull := s.groupCutoffs[s.checker.computeCategory(versionID{v.key, v.sequence})]
	return isFull && distance >= cutoff
}
