fn main() {
    // The kernel maps code with huge pages only if its file offset and its address have their alignment.
    // Debug builds have several times as much code, which would all become resident.
    if std::env::var("PROFILE").is_ok_and(|profile| profile == "release") {
        println!("cargo::rustc-link-arg-bins=-Wl,-z,max-page-size=0x200000,-z,separate-code");
    }
    println!("cargo::rerun-if-changed=build.rs");
}
