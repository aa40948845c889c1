add_layer(merge grid PkgConfig::zstd)
