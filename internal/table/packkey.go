package table

import "path"

// IsPackOfAnyCluster reports whether a key, which may begin with a cluster's prefix, is under PackPrefix. Staged files are not.
func IsPackOfAnyCluster(key string) bool {
	return path.Base(path.Dir(path.Dir(key))) == path.Base(PackPrefix) && !anyStagedKey.MatchString(key)
}
