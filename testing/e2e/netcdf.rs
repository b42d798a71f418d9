//! `sheaf export` and `sheaf import` with netCDF, against the netCDF library's own tools.

use std::fs;

use sheaf::{Block, Checkpoint, Element, Metadata, Order, View, ViewMut};

use crate::folder_tools::shell;
use crate::rig::*;

/// What only CDF-5 and netCDF-4 can have. `ncgen` gives CDF-5 no `int64`, so it is made from netCDF-4.
const WIDE: [&str; 2] = [
    "ubyte w(y) ; int64 wide(x) ; wide:big = 5000000000LL ; uint64 wider ; ushort ws(y) ; uint wu(y) ;",
    "w = 200, 1 ; wide = -5000000000, 0, 1 ; wider = 18000000000000000000 ; ws = 60000, 1 ; wu = 4000000000, 1 ;",
];

/// Its variables and attributes are in the order of their names, as an export has them.
fn restart(is_wide: bool) -> String {
    let [variables, data] = if is_wide { WIDE } else { [""; 2] };
    format!(
        r#"netcdf same {{
dimensions: time = UNLIMITED ; y = 2 ; x = 3 ;
variables:
  byte a(time) ;
  short b(time, y, x) ; b:_FillValue = -9s ; b:actual_range = 1., 2. ; b:scale_factor = 0.5 ; b:valid_range = 0s, 100s ;
  char c(y, x) ;
  double d(time, x) ; d:scale = 0.25 ; d:units = "°C" ;
  float e(y, x) ; e:_FillValue = 1.e20f ; e:missing_value = 1.e20f ;
  int step ;
  {variables}
  :levels = 1, 2, 3 ; :title = "a restart" ;
data:
  a = -1, 2, 3 ; b = 1, 2, 3, 4, 5, _, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18 ; c = "sea", "ic" ;
  d = 0.1, 0.2, 0.3, 1e300, -0., NaN, 7, 8, 9 ; e = 1.5, _, 3, 4, 5, 6 ; step = 42 ; {data}
}}"#
    )
}

fn generate(rig: &Rig, name: &str, kind: &str, text: &str) {
    fs::write(rig.dir().join("text.cdl"), text).unwrap();
    shell(rig, &format!("ncgen -k nc4 -o first.nc text.cdl && nccopy -k {kind} first.nc {name}"));
}

fn dump(rig: &Rig, name: &str) -> String {
    shell(rig, &format!("ncdump -n same -p 9,17 {name}"))
}

#[test]
pub fn every_format_goes_in_and_comes_out_as_ncdump_shows_it() {
    let rig = Rig::new();
    for (kind, is_wide) in
        [("nc3", false), ("nc6", false), ("nc5", true), ("nc7", false), ("nc4", true)]
    {
        generate(&rig, "in.nc", kind, &restart(is_wide));
        succeeds(&mut rig.sheaf("import in.nc f --format netcdf"));
        succeeds(&mut rig.sheaf("export f out.nc --unlimited time"));
        assert_eq!(shell(&rig, "ncdump -k out.nc"), "cdf5\n");
        assert_eq!(dump(&rig, "out.nc"), dump(&rig, "in.nc"), "{kind}");
    }
    assert!(!rig.dir().join("out.nc.sheaf.json").exists());
    let column =
        |x| Block::whole("b", Element::Int16, Order::C, &[3, 2, 3]).part(&[0, 0, x], &[3, 2, 1]);
    let loaded = rig.job(3, |job, rank| {
        let mut cells = [0_i16; 6];
        job.load("f", None, &mut [ViewMut::new(&column(rank as u64), &mut cells)]).unwrap();
        cells
    });
    assert_eq!(loaded[2], [3, -9, 9, 12, 15, 18]);
}

#[test]
fn fortrans_axes_are_reversed_on_the_way_out_and_on_the_way_in() {
    let rig = Rig::folder_keeping(sheaf::Format::Segments, 2);
    let heat = Block::whole("heat", Element::Float32, Order::Fortran, &[3, 2]);
    let wet = Block::whole("wet", Element::Bool, Order::C, &[2]);
    rig.job(1, |job, _| {
        let mut metadata = Metadata::default();
        metadata.array_mut("heat").dimensions(["x", "y"]).attribute("_FillValue", 1e20);
        // Nobody holds the last column.
        let held = heat.clone().part(&[0, 0], &[2, 2]);
        let flags = [1_u8, 0].map(sheaf::Bool);
        let views = [View::new(&held, &[1_f32, 2., 4., 5.]), View::new(&wet, &flags)];
        job.save_with("f", Checkpoint(1), &views, &metadata).unwrap();
    });
    succeeds(&mut rig.sheaf("export f out.nc"));
    let shown = [
        "float heat(y, x)",
        "_FillValue = 1.00000002e+20f",
        "1, 2, _,\n  4, 5, _ ;",
        "byte wet(wet_dim_0)",
    ];
    mentions(&dump(&rig, "out.nc"), &shown);
    succeeds(&mut rig.sheaf("import out.nc back --format netcdf"));
    succeeds(&mut rig.sheaf("diff f back"));

    generate(&rig, "in.nc", "nc3", &restart(false));
    succeeds(&mut rig.sheaf("import in.nc g --format netcdf --order fortran"));
    mentions(&succeeds(&mut rig.sheaf("ls g")), &["b: int16(3, 2, 3) along x, y, time"]);
    rig.job(1, |job, _| {
        let (row, mut cells) =
            (Block::whole("e", Element::Float32, Order::Fortran, &[3, 2]), [0_f32; 3]);
        job.load("g", None, &mut [ViewMut::new(&row.part(&[0, 1], &[3, 1]), &mut cells)]).unwrap();
        assert_eq!(cells, [4., 5., 6.]);
    });
}

#[test]
pub fn ranks_share_a_file_whose_cells_lie_at_odd_offsets() {
    let rig = Rig::new();
    let (odd, shape) = (Block::whole("a", Element::Int8, Order::C, &[3]), [7, 300, 701]);
    let field = Block::whole("b", Element::Float64, Order::C, &shape);
    let cells = Vec::from_iter((0..shape.iter().product::<u64>()).map(|at| at as f64));
    rig.job(1, |job, _| {
        let views = [View::new(&odd, &[1_i8, 2, 3]), View::new(&field, &cells)];
        job.save("f", Checkpoint(1), &views).unwrap();
    });
    succeeds(&mut rig.sheaf("export f alone.nc"));
    assert_eq!(succeeds(&mut rig.launched(5, "export f out.nc")).lines().count(), 1);
    shell(&rig, "cmp alone.nc out.nc");
    mentions(&shell(&rig, "ncdump -v b out.nc | tail -n 3"), &["1472098, 1472099 ;"]);
    shell(&rig, "nccopy -k nc4 -d 1 -c b_dim_0/2,b_dim_1/100,b_dim_2/64 out.nc packed.nc");
    for (ranks, input) in [(3, "out.nc"), (4, "packed.nc")] {
        succeeds(&mut rig.launched(ranks, &format!("import {input} g --format netcdf")));
        succeeds(&mut rig.sheaf("diff f g"));
    }
}

#[test]
fn a_file_that_is_cut_short_or_damaged_is_refused_and_nothing_is_saved() {
    let rig = Rig::folder_keeping(sheaf::Format::Segments, 2);
    let refusal = |bytes: &[u8]| {
        fs::write(rig.dir().join("bad.nc"), bytes).unwrap();
        fails(&mut rig.sheaf("import bad.nc f --format netcdf"))
    };
    for kind in ["nc3", "nc6", "nc5", "nc4"] {
        generate(&rig, "in.nc", kind, &restart(false));
        let whole = fs::read(rig.dir().join("in.nc")).unwrap();
        for length in [20, whole.len() / 2, whole.len() - 1] {
            mentions(&refusal(&whole[..length]), &["bad.nc", "cut short"]);
        }
        mentions(&refusal(&whole[1..]), &["no netCDF file"]);
        let mut damaged = whole.clone();
        damaged[if kind == "nc4" { 60 } else { 15 }] ^= 0x40;
        mentions(&refusal(&damaged), &["damaged"]);
    }
    mentions(&refusal(b""), &["empty"]);

    // Only a read of its cells shows that a chunk fails its checksum.
    let checked = r#"netcdf a { dimensions: x = 2 ; variables: char c(x) ; c:_Fletcher32 = "true" ; data: c = "@%" ; }"#;
    fs::write(rig.dir().join("text.cdl"), checked).unwrap();
    shell(&rig, "ncgen -k nc4 -o in.nc text.cdl");
    let mut bytes = fs::read(rig.dir().join("in.nc")).unwrap();
    let at = bytes.windows(2).rposition(|it| it == b"@%").unwrap();
    bytes[at] = b'!';
    mentions(&refusal(&bytes), &["cannot read c", "damaged"]);
    mentions(&fails(&mut rig.sheaf("ls f")), &["no file f"]);
}

#[test]
fn what_the_other_side_cannot_have_is_named_and_may_be_left_out() {
    let rig = Rig::folder_keeping(sheaf::Format::Segments, 2);
    for (name, declared, cause) in [
        ("s", "string s ;", "texts of any length"),
        ("k", "kind k ;", "enumerated"),
        ("deep", "int deep(x, x, x, x, x, x, x, x, x) ;", "9 axes"),
        ("t:names", r#"string t:names = "a", "b" ;"#, "2 texts"),
        ("t:units", r#"t:units = "\260C" ;"#, "not UTF-8"),
        (":most", ":most = 18446744073709551615ULL ;", "2^63"),
        ("inner", "group: inner { }", "group"),
    ] {
        let text = format!(
            "netcdf a {{ types: byte enum kind {{ sea = 0 }} ; dimensions: x = 1 ; variables: int t ; {declared} }}"
        );
        fs::write(rig.dir().join("text.cdl"), text).unwrap();
        shell(&rig, "ncgen -k nc4 -o in.nc text.cdl");
        let import = "import in.nc f --format netcdf";
        mentions(&fails(&mut rig.sheaf(import)), &[cause, &format!("--without '{name}'")]);
        succeeds(&mut rig.sheaf(&format!("{import} --without {name}")));
    }

    let [half, whole] = [("half", Element::Float16), ("whole", Element::Int8)]
        .map(|(name, element)| Block::whole(name, element, Order::C, &[1]));
    rig.job(1, |job, _| {
        let views = [View::new(&half, &[sheaf::Float16(1)]), View::new(&whole, &[7_i8])];
        job.save("g", Checkpoint(1), &views).unwrap();
    });
    mentions(
        &fails(&mut rig.sheaf("export g out.nc")),
        &["half is of float16, which netCDF lacks"],
    );
    assert!(!rig.dir().join("out.nc").exists());
    succeeds(&mut rig.sheaf("export g out.nc --without half"));
    mentions(&dump(&rig, "out.nc"), &["whole = 7 ;"]);
}

#[test]
fn a_netcdf_file_that_is_stored_as_bytes_stays_those_bytes() {
    let rig = Rig::folder_keeping(sheaf::Format::Segments, 2);
    generate(&rig, "in.nc", "nc3", &restart(false));
    let output = rig.sheaf("import in.nc f").output().unwrap();
    mentions(&String::from_utf8(output.stderr).unwrap(), &["--format netcdf"]);
    succeeds(&mut rig.sheaf("export f out.nc"));
    shell(&rig, "cmp in.nc out.nc");

    succeeds(&mut rig.sheaf("import text.cdl f"));
    mentions(&fails(&mut rig.sheaf("export f out.nc")), &["no named arrays", "--format raw"]);
    succeeds(&mut rig.sheaf("export f out.nc --format raw"));
    shell(&rig, "cmp text.cdl out.nc");
}
