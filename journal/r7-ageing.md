# An hour of age in minutes
