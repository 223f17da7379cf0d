# The history's offsets name their topic

A history does not tell through which topic a batch came, and a topic that has moved has offsets of its own. So `offsets=true` then needs `topic=`, and gets 400 without.

`the-history-has-other-offsets-than-a-moved-topic` adds that parameter, and demands the same three equal offsets. It now also demands the refusals, and the offsets in the tables that the topic has left.

A second reading found it stricter.
