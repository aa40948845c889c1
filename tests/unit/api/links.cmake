set(links client)
