add_layer(sandbox base net PkgConfig::seccomp)
