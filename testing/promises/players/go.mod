module players

go 1.23.0
