add_layer(packed store chips TBB::tbb)
