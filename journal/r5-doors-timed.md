# Every door is timed

`make doors` sends the same rows through each interface, and checks each answer. The slowest doors were `load` and both clients' `Append`, whose own checks took more CPU than the node.
