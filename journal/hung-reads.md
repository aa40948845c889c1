# hung-reads
