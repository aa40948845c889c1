set(links analyses)
