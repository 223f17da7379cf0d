# The alerts may use a mirror's metrics

`TestAlertsAndDashboardUseRealMetrics` demanded that a new node has every metric which an alert or the dashboard uses. Three new alerts go by metrics that only `turntable mirror` serves.

The test now also starts a mirror, and adds its series whose names begin with `turntable_mirror_`. It takes no others from it, so a node's metric can't be found there instead.

A second reading found it as strict. The other change in that file only adds a check, of `mirror.env`.
