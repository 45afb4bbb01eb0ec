var De=class extends Error{failure;name="Lie";constructor(e){super(`a server's answer failed the check "${e}"`),this.failure=e}},ft=class extends Error{isCertain;name="Outdated";constructor(e=!0){super(
"the server has sent what only a later release can read; upgrade this program, or reload this page"),this.isCertain=e}};function x(n,e){if(!n)throw new De(e)}var xu="6368616e6e656c";function to(n){return n.endsWith(`${xu}00`)?"SinceJoin":n.endsWith(`${xu}01`)?"Full":null}function ne(n){return to(n)!==null}function Pp(n,e){return`${n.slice(0,48)}${xu}${e===
"Full"?"01":"00"}`}function Up(n){if(n.kind==="Expire")return n.retention_s>0;if(n.kind!=="Set")return["Message","Retract","Purge","Seal","Loss","Missing","Upgrade","Later"].includes(n.kind);let e=n.value;
return e.kind==="Rule"?e.value.kind==="ReadOnly"||e.value.kind==="SlowS":e.kind!=="Name"&&e.kind!=="History"}function Ca(n){return n instanceof Uint8Array||ArrayBuffer.isView(n)&&n.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in n&&n.BYTES_PER_ELEMENT===1}var La=n=>n?`"${n}" `:"";function ar(n,e=""){if(typeof n!="number")throw new TypeError(La(e)+"expected number, got "+typeof n);if(!Number.isSafeInteger(n)||n<0)throw new RangeError(La(e)+"expected integer >= 0, got "+n);return n}function Fp(n,e=""){if(typeof n!="boolean")throw new TypeError(La(e)+"expected boolean, got type="+typeof n);return n}function mn(n,e,t=""){if(Ca(n)&&(e===void 0||n.length===e))return n;e!==void 0&&ar(
e,"length");let r=Ca(n),s=e!==void 0?` of length ${e}`:"",o=r?`length=${n.length}`:`type=${typeof n}`,i=La(t)+"expected Uint8Array"+s+", got "+o;throw r?new RangeError(i):new TypeError(i)}function bu(n,e=!0){if(e!==!0&&e!==!1)throw new TypeError('"checkFinished" expected boolean, got type='+typeof e);if(n.destroyed)throw new Error("hash was destroyed");if(e&&n.finished)throw new Error(
"digest() was already called")}function jp(n,e){mn(n,void 0,"output");let t=e.outputLen;if(!(n.length>=t))throw new RangeError('"output" expected length >= '+t)}function Ta(...n){for(let e=0;e<n.length;e++)n[e].fill(0)}function vu(n){return new DataView(n.buffer,n.byteOffset,n.byteLength)}var qp=typeof Uint8Array.from([]).toHex=="function"&&typeof Uint8Array.fromHex=="function",Ub=Array.from({length:256},(n,e)=>e.toString(16).padStart(2,"0"));function Ve(n){if(mn(n),qp)return n.toHex();
let e=[],t="";for(let r of n)e.push(Ub[r]),e.length===4096&&(t+=e.join(""),e.length=0);return t+e.join("")}function Dp(n){return n>=48&&n<=57?n-48:n>=65&&n<=70?n-55:n>=97&&n<=102?n-87:void 0}function Le(n){
if(typeof n!="string")throw new TypeError("hex string expected, got "+typeof n);if(qp)try{return Uint8Array.fromHex(n)}catch(s){throw s instanceof SyntaxError?new RangeError(s.message):s}let e=n.length,
t=e/2;if(e%2)throw new RangeError("hex string expected, got unpadded hex of length "+e);let r=new Uint8Array(t);for(let s=0,o=0;s<t;s++,o+=2){let i=Dp(n.charCodeAt(o)),a=Dp(n.charCodeAt(o+1));if(i===void 0||
a===void 0){let c=n[o]+n[o+1];throw new RangeError('hex string expected, got non-hex character "'+c+'" at index '+o)}r[s]=i*16+a}return r}function At(...n){let e=0;for(let r=0;r<n.length;r++){let s=n[r];mn(s),e+=s.length}let t=new Uint8Array(e);for(let r=0,s=0;r<n.length;r++){let o=n[r];t.set(o,s),s+=o.length}return t}function ku(n,e,t,r=!1){let s=Uint8Array.prototype,o=Object.getPrototypeOf,i=ArrayBuffer.isView,a=Object.prototype.hasOwnProperty,c=Object.getOwnPropertyDescriptor(o(s),Symbol.toStringTag).get;return Object.
freeze(Object.assign((f,u)=>r&&u!==void 0||!i(f)||o(f)!==s||c.call(f)!=="Uint8Array"||a.call(f,"length")||a.call(f,"buffer")||a.call(f,"byteOffset")||a.call(f,"byteLength")||f.length>e?n(f,u):t(f,f.length),
n))}function Db(n,e,t){let r=e(void 0);return n.outputLen=r.outputLen,n.blockLen=r.blockLen,n.canXOF=r.canXOF,n.create=s=>e(s),t&&Object.assign(n,t),Object.freeze(n)}function Su(n,e){return Db((r,s)=>{
let o=n(s);try{return o.update(r).digest()}catch(i){throw o.destroy(),i}},n,e)}function no(n=32){ar(n,"bytesLength");let e=typeof globalThis=="object"?globalThis.crypto:null;if(typeof e?.getRandomValues!="function")throw new Error("crypto.getRandomValues must be defined");if(n>65536)
throw new RangeError(`"bytesLength" expected <= 65536, got ${n}`);return e.getRandomValues(new Uint8Array(n))}var Eu=n=>({oid:Uint8Array.from([6,9,96,134,72,1,101,3,4,2,n])});var Ou=Array.from("0123456789abcdef",n=>n.charCodeAt(0)),Kp=Int8Array.from({length:128},(n,e)=>Ou.indexOf(e)),Fb=54e4,gn=class{bytes;offset=0;items=0;constructor(e){this.bytes=e}count(e){let t=this.length(
e);return this.items+=t,x(this.items<=Fb+this.bytes.length/32,"Malformed"),t}get left(){return this.bytes.length-this.offset}skip(e){return x(e<=this.left,"Malformed"),this.offset+=e,this.offset-e}take(e){
return this.bytes.subarray(this.skip(e),this.offset)}hex(e){let t=[];for(let r=this.skip(e);r<this.offset;r++){let s=this.bytes[r];t.push(Ou[s>>4],Ou[s&15])}return String.fromCharCode(...t)}number(e){
let t=0;for(let r=this.skip(e),s=this.offset-1;s>=r;s--)t=t*256+this.bytes[s];return t}length(e=2**31-1){let t=0;for(let r=0;r<5;r++){let s=this.number(1);if(t+=(s&127)*128**r,s<128)return x((s>0||r===
0)&&t<=e&&t<=this.left,"Malformed"),t}throw new De("Malformed")}},ei=class{buffer=new Uint8Array(64);size=0;grow(e){if(this.size+e>this.buffer.length){let t=new Uint8Array(2*(this.size+e));t.set(this.
buffer),this.buffer=t}return this.size+=e,this.size-e}put(e){let t=this.grow(e.length);this.buffer.set(e,t)}hex(e){let t=this.grow(e.length/2),{buffer:r}=this;for(let s=t,o=0;o<e.length;s++,o+=2){let i=(Kp[e.
charCodeAt(o)]??-1)<<4|(Kp[e.charCodeAt(o+1)]??-1);if(i<0)throw new RangeError("expected lower-case hexadecimal digits");r[s]=i}}text(e){let t=/^[ -~]{0,64}$/.test(e)?null:$n(e);if(this.length((t??e).
length),t)this.put(t);else for(let r=0;r<e.length;r++)this.number(1,e.charCodeAt(r))}number(e,t){if(!Number.isInteger(t)||t<0||t>=256**e)throw new RangeError(`${t} does not fit in ${e} bytes`);for(let r=this.
grow(e),s=t;r<this.size;r++,s>>>=8)this.buffer[r]=s}length(e){let t=e;for(;t>=128;t>>>=7)this.number(1,t&127|128);this.number(1,t)}clear(){this.size=0}finish(){return this.buffer.subarray(0,this.size)}};
function se(n,e){let t=new ei;return n.write(t,e),t.finish()}function Te(n,e){let t=new gn(e),r=n.read(t);return x(t.left===0,"Malformed"),r}function $p(n,e){let t=new gn(e),r=n.read(t),s=new Map;for(let o=-1;t.left>0;){let i=t.number(1);x(i>o,"Malformed"),s.set(i,t.take(t.length())),o=i}return{value:r,additions:s}}function Wp(n){return{read:e=>e.
number(n),write:(e,t)=>e.number(n,t)}}var wt=Wp(1),L=Wp(4),j={read:n=>BigInt(n.number(4))+(BigInt(n.number(4))<<32n),write(n,e){n.number(4,Number(e&0xffffffffn)),n.number(4,Number(e>>32n))}};function Mt(...n){
return{read(e){let t=n[e.number(1)];return x(t!==void 0,"Malformed"),t},write(e,t){let r=n.indexOf(t);if(r<0)throw new RangeError(`${String(t)} is not one of ${n.join(", ")}`);e.number(1,r)}}}var Ee=Mt(
!1,!0),ct={read:n=>new Uint8Array(n.take(n.length())),write(n,e){n.length(e.length),n.put(e)}},jb=new TextDecoder("utf-8",{fatal:!0,ignoreBOM:!0}),qb=new TextEncoder;function $n(n){return qb.encode(n)}
var me={read(n){try{return jb.decode(n.take(n.length()))}catch{throw new De("Malformed")}},write:(n,e)=>n.text(e)};function Pr(n){return{read:e=>e.hex(n),write(e,t){if(t.length!==2*n)throw new RangeError(
`expected ${2*n} hexadecimal digits`);e.hex(t)}}}function _(n){return{read:e=>Ee.read(e)?n.read(e):null,write(e,t){Ee.write(e,t!==null),t!==null&&n.write(e,t)}}}function M(n,e){return{read(t){let r=[];
for(let s=t.count(e);s>0;s--)r.push(n.read(t));return r},write(t,r){t.length(r.length);for(let s of r)n.write(t,s)}}}function ce(n,e){return{read:t=>[n.read(t),e.read(t)],write(t,r){n.write(t,r[0]),e.
write(t,r[1])}}}function Gp(n,e){let t=M(ce(me,n),e),r=([s])=>Ve(se(me,s));return{read(s){let o=t.read(s),i=o.map(r);return x(i.every((a,c)=>(i[c-1]??"")<a),"Malformed"),new Map(o)},write:(s,o)=>t.write(
s,[...o].sort((i,a)=>r(i)<r(a)?-1:1))}}function E(n){let e=Object.entries(n).map(([t,r])=>({name:t,field:r}));return{read(t){let r={};for(let{name:s,field:o}of e)r[s]=o.read(t);return r},write(t,r){for(let{
name:s,field:o}of e)o.write(t,r[s])}}}function ti(n,e){return{read:t=>Object.assign(n.read(t),e.read(t)),write(t,r){n.write(t,r),e.write(t,r)}}}function In(n,e){let[t,r]=[Mt(0,1,2),_(n)];return{read(s){
let o=t.read(s);return o===2?[r.read(s),e.read(s)]:[o===1?n.read(s):null,void 0]},write(s,[o,i]){i!==void 0&&t.write(s,2),r.write(s,o),i!==void 0&&e.write(s,i)}}}function Wn(n,e,t){return{read:r=>e(n.
read(r)),write:(r,s)=>n.write(r,t(s))}}var ni={value:Mt()};function de(n){let e=Object.entries(n).map(([r,s])=>({kind:r,body:E(s)})),t=Mt(...e);return{read(r){let{kind:s,body:o}=t.read(r);return{kind:s,
...o.read(r)}},write(r,s){let o=e.find(({kind:i})=>i===s.kind);if(!o)throw new RangeError(`unknown kind ${String(s.kind)}`);t.write(r,o),o.body.write(r,s)}}}var[Vp,Kb]=[16,1024],tn=E({tag:wt,value:ct});function Gn({tag:n}){return n>=128}function Au(n,e){return{read(t){let r=n.read(t);return x(e(r),"Malformed"),r},write:n.write}}function ri(n){return Au(tn,
({value:e})=>e.length<=n)}function Mu(n){return n.length<=Vp&&n.reduce((e,{value:t})=>e+t.length,0)<=Kb}var ps=Au(M(tn,Vp),n=>Mu(n)&&n.every(({tag:e,value:t},r)=>t.length>0&&e>(n[r-1]?.tag??-1))),Ia=Au(
ps,n=>n.length>0);function Ur(n,e,t){let r=E({...n,[e]:In(t,Ia)});return{read(s){let o=r.read(s),[i,a]=o[e];return o[e]=i,a?{...o,extensions:a}:o},write:(s,o)=>r.write(s,{...o,[e]:[o[e],o.extensions?.
length?o.extensions:void 0]})}}var yt=j,St=j;var oo=4,Vn=1,zp=2,lt=3,io=4,Dr=1,oi=6,v=Pr(32),B=Pr(32),Oe=Pr(64),Qe=Pr(16),ue="00".repeat(32);function ie(n){return E({value:n,signature:Oe})}var Ru=Mt("Member","Moderator","Owner"),ms=Mt("SinceJoin",
"Full"),Ba=E({name:me,home:_(B)}),Cu=de({Salt:{value:Qe},Hash:{value:v}}),so=E({position:yt,cover:Cu}),_a=Pr(16),$b=de({Homeless:{},Home:{home:B},Demoted:{home:_(B),demoted:yt},Named:{home:_(B),demoted:_(
yt),naming:so},Keyed:{home:_(B),demoted:_(yt),naming:_(so),recovery:_a,number:L},Extended:{home:_(B),demoted:_(yt),naming:_(so),keys:_(E({recovery:_a,number:L})),extensions:Ia}}),zn=Wn(E({role:Ru,joined:yt,
joined_at:L,floor:yt,name:me,end:$b}),({role:n,joined:e,joined_at:t,floor:r,name:s,end:o})=>{let i={name:s,home:"home"in o?o.home:null},[a,c]=["demoted"in o?o.demoted:null,"naming"in o?o.naming:null],
l=o.kind==="Keyed"?{recovery:o.recovery,number:o.number}:{recovery:null,number:0},f={role:n,joined:e,joined_at:t,floor:r,profile:i,demoted:a,naming:c,keys:l};return o.kind==="Extended"?{...f,keys:o.keys??
l,extensions:o.extensions}:f},({role:n,joined:e,joined_at:t,floor:r,profile:{name:s,home:o},demoted:i,naming:a,keys:{recovery:c,number:l},extensions:f})=>{let u=h=>({role:n,joined:e,joined_at:t,floor:r,
name:s,end:h});return f?.length?u({kind:"Extended",home:o,demoted:i,naming:a,keys:c?{recovery:c,number:l}:null,extensions:f}):u(c?{kind:"Keyed",home:o,demoted:i,naming:a,recovery:c,number:l}:a?{kind:"\
Named",home:o,demoted:i,naming:a}:i!==null?{kind:"Demoted",home:o,demoted:i}:o===null?{kind:"Homeless"}:{kind:"Home",home:o})}),Yp=E({expires:L,uses:_(L)}),Xp={Link:{},Offer:{},Gated:{gate:E({is_paused:Ee,
per_minute:_(L)})}},Wb=E({maker:B,position:yt,use:de({...Xp,Extended:{extensions:Ia,use:de(Xp)}})}),Na=Wn(E({expires:L,end:In(L,Wb)}),({expires:n,end:[e,t]})=>{let r=t?.use.kind==="Extended"?t.use.use:
t?.use,s=t?.use.kind==="Extended"?{extensions:t.use.extensions}:{};return{expires:n,uses:e,origin:t?{maker:t.maker,position:t.position,is_offer:r?.kind==="Offer"}:null,gate:r?.kind==="Gated"?r.gate:{is_paused:!1,
per_minute:null},...s}},({expires:n,uses:e,origin:t,gate:r,extensions:s})=>{let o={kind:t?.is_offer?"Offer":"Link"},i=r.is_paused||r.per_minute!==null?{kind:"Gated",gate:r}:o,a=s?.length?{kind:"Extend\
ed",extensions:s,use:i}:i;return{expires:n,end:[e,t?{...t,use:a}:void 0]}}),Lu=E({user:B,time:L}),Gb=E({read_only:Ee,slow_s:L,no_circles:Ee,guarded:Ee,heir:_(B),closed:Ee}),Tu={read_only:!1,slow_s:0,no_circles:!1,
guarded:!1,heir:null,closed:!1,locked:!1},Vb=E({locked:Ee,extensions:ps}),zb=E({losses:M(St,1024),name:In(so,Vb),topic:_(so),rules:Gb}),Ha=Wn(E({name:me,topic:me,full_since:_(yt),retention_s:_(L),keys_open:Ee,
keys:Gp(ct,128),end:In(j,In(Lu,zb))}),({end:[n,e],...t})=>{let r=e?.[1],s=r?.name[1];return{...t,seal:n,format:s?io:r?lt:e?zp:Vn,closed:e?.[0]??null,losses:r?.losses??[],namings:[r?.name[0]??null,r?.topic??
null],rules:r?{...r.rules,locked:s?.locked??!1}:Tu,extensions:s?.extensions??[]}},({seal:n,format:e,closed:t,losses:r,namings:[s,o],rules:i,extensions:a,...c})=>{let l=e>lt?{locked:i.locked,extensions:a}:
void 0,f=e>zp?{losses:r,name:[s,l],topic:o,rules:i}:void 0;return{...c,end:[n,e>Vn?[t,f]:void 0]}}),Pa=E({name:me,naming:_(so),created:yt,is_archived:Ee,extensions:ps}),si=E({settings:v,roster:v,members:j,
bans:v,invites:v}),ro=1n<<56n,ao={read(n){let e=si.read(n),t=e.members/ro;x(t<8n,"Malformed");let r=(o,i,a)=>{let c=t&o?i.read(n):a;return x(!(t&o)||c!==a,"Malformed"),c},s={channels:r(1n,v,ue),citation:r(
2n,j,0n),extensions:r(4n,v,ue)};return{...e,members:e.members%ro,...s}},write(n,e){let{channels:t,citation:r,extensions:s}=e,o=(t===ue?0n:1n)|(r===0n?0n:2n)|(s===ue?0n:4n);si.write(n,{...e,members:e.members%
ro+o*ro}),o&1n&&v.write(n,t),o&2n&&j.write(n,r),o&4n&&v.write(n,s)}},co=de({Settings:{value:v},Roster:{root:v,members:j},Bans:{value:v},Invites:{value:v},Channels:{value:v},Citation:{value:j},Extensions:{
value:v}});function lo(n){return de({Empty:{},Leaf:{key:B,value:n},Branch:{},Pruned:{value:v}})}var fo=E({version:wt,owner:B,server:B,salt:Qe}),uo=E({version:wt,group:v,previous:v,tenure:L,server:B}),Ua=E({order:ie(uo),key:B}),ho=E({version:wt,group:v,previous:v,owner:B}),Xb=E({shared:L,records:ct,
owner:B,owner_key:B,has_standing_order:Ee}),Yb=E({shared:L,records:ct}),Jb=E({left:M(v),carried:M(Yb),owner:B,owner_keys:M(B),keeps_standing_order:Ee}),ii=Wn(E({version:wt,group:v,after:v,server:B,rest:In(
Xb,Jb)}),({rest:[n,e],...t})=>({...t,overrules:n,settles:e??null}),({overrules:n,settles:e,...t})=>({...t,rest:[n,e??void 0]})),Iu=E({version:wt,group:v,previous:v,tenure:L,server:B,key:B,number:L,copied:L,
order:_(ie(ii)),entrustment:_(Oe)}),Zb=de({StandingOrder:{value:Ee},Standby:{value:_(B)},OwnerKey:{value:B},Later:{value:ri(64)}}),cr=E({version:wt,group:v,previous:v,change:Zb}),xt=de({Genesis:{charter:ie(
fo),key:B,signature:Oe},Handoff:{succession:ie(Ua),release:Oe},Owner:{change:ie(ho),witness:Oe},Loss:{value:Iu,signature:Oe},Amendment:{amendment:ie(cr),consent:_(Oe),witness:Oe},Later:{value:tn}}),Ce=E(
{server:B,addresses:M(me,8)}),Da=Ur({hint:Ce,serial:j,name:me,web:_(me)},"web",me),Jp=de({Card:{value:ie(Da)},Hint:{value:Ce}}),Vt=E({skipped:L,records:M(xt),card:_(ie(Da))});var wn=E({recovery:B,appointment:Oe,number:L,key:B,signature:Oe}),em=de({First:{},Appointing:{value:_a},Certified:{value:wn}}),_u=de({First:{value:v},Group:{id:v,hints:M(Ce)},Handle:{value:me},Home:{value:Ce}}),
Fa=E({number:_(L),bytes:ct}),ja=E({version:j,bytes:ct}),tm=de({Unlisted:{},Restored:{value:L},Unknown:{},Unfollowed:{}}),Bu=E({serial:j,home:_(Ce),signature:Oe}),ai=E({base:B,recovery:B,namer:B}),Nu=E(
{binding:ai,home:_(Ce),signature:Oe}),[Zp,Qp]=[_(ja),_(tm)],qa=Wn(E({user:B,certificate:wn,notes:M(Fa),unused:M(v),end:de({Absent:{},Present:{markers:ja},Extended:{markers:Zp,gap:Qp,unused:_(Oe)},Resident:{
markers:Zp,gap:Qp,residence:Bu}})}),({user:n,certificate:e,notes:t,end:r})=>({user:n,certificate:e,notes:t,markers:"markers"in r?r.markers:null,gap:"gap"in r?r.gap:{kind:"Unlisted"},residence:"residen\
ce"in r?r.residence:null}),({markers:n,gap:e,residence:t,...r})=>({...r,unused:[],end:t?{kind:"Resident",markers:n,gap:e,residence:t}:{kind:"Extended",markers:n,gap:e,unused:null}})),Ka=E({home:B,vault:qa}),
$a=E({home:B,over:v,vault:qa}),nm=E({notes:M(Fa),gap:_(tm)}),Wa=E({home:B,recovery:B}),Ga=E({user:B,home:B,handle:me,place:j});var Qb=de({ReadOnly:{value:Ee},SlowS:{value:L},NoCircles:{value:Ee},Guarded:{value:Ee},Heir:{value:_(B)},Closed:{value:Ee},Locked:{value:Ee}}),ev=de({Name:{value:me},Topic:{value:me},History:{value:ms},
RetentionS:{value:_(L)},KeysOpen:{value:Ee},Key:{name:me,value:_(ct)},Rule:{value:Qb},Later:{value:tn}}),tv=de({Create:{name:me,history:ms},Rename:{channel:v,name:me},Archive:{channel:v,is_archived:Ee}}),
_n=de({Message:{content_type:me,body:ct},Create:{name:me,history:ms,profile:Ba},Join:{invite:B,proof:Oe,profile:Ba},Add:{user:B},Leave:{},Kick:{user:B},Ban:{user:B},Unban:{user:B},SetRole:{user:B,role:Ru},
SetProfile:{value:Ba},Set:{value:ev},Invite:{key:B,terms:Yp},Revoke:{key:B},Retract:{position:St,salt_hash:v},Purge:{ranges:M(E({start:St,end:St}))},PassOwnership:{user:B,record:_(ie(ho))},Removal:{user:B},
Expire:{before:St,retention_s:L},Seal:{position:yt,previous:v,server:B},HandoffAborted:{server:B},Upgrade:{},Offer:{user:B},Accept:{},Decline:{},Close:{value:Lu},Home:{home:B,contacts:M(Jp,4)},SetName:{
value:me},SetHome:{value:_(B)},Loss:{tenure:L,first_lost:St,owner:_(E({user:B,is_admitted:Ee}))},Certify:{user:B,certificate:wn},PauseInvite:{key:B,is_paused:Ee},RateInvite:{key:B,per_minute:_(L)},Standby:{
value:_(Ce)},Missing:{ranges:M(E({start:St,end:St}))},CertifyAtHome:{user:B,certificate:wn},Channel:{value:tv},BeginChannel:{value:ms},Rehome:{user:B,recovery:B,residence:Bu},Later:{value:tn}}),rm=Ur(
{turn:_(L),covers:M(_(Cu),2),signer:em},"turn",L),ci={turn:null,covers:[],signer:{kind:"First"}},sm=E({version:wt,author:B,salt:Qe,deadline:L,content:_n}),Hu={read(n){let e=sm.read(n);return Object.assign(
e,{annex:e.version<lt?ci:rm.read(n)})},write(n,e){sm.write(n,e),e.version>=lt&&rm.write(n,e.annex)}},gs=ti(Hu,E({signature:Oe})),It=E({stream:v,entry:gs}),nv=Mt("Message","Purge","State","Seal"),om=de(
{Full:{time:L,entry:gs,changes:M(co)},Withheld:{time:L,author:v,entry:v,purge:yt},Stripped:{time:L,entry:gs,changes:M(co),purge:yt},WithheldChanging:{time:L,author:v,entry:v,changes:M(co),purge:yt}}),
im={read(n){let e=om.read(n);return e.kind!=="WithheldChanging"?e:(x(e.changes.length>0,"Malformed"),{...e,kind:"Withheld"})},write(n,e){let t=e.kind==="Withheld"&&e.changes?.length?e.changes:null;om.
write(n,e.kind==="Withheld"&&t?{...e,kind:"WithheldChanging",changes:t}:e)}},lr=E({stream:v,position:yt,previous:v,tree:v,tenure:L,time:L,class:nv,messages:j,state:v,author:v,entry:v}),Fr=E({stream:v,
position:yt,id:v}),am=E({position:yt,previous:v,peaks:M(v),roots:ao,messages:j,tenure:L,time:L});var rv=n=>n/2**32|0,sv=n=>n>>>0;function cm(n,e,t,r){let s=rv(t),o=sv(t);n.setUint32(e,r?o:s,r),n.setUint32(e+4,r?s:o,r)}var li=class{blockLen;outputLen;canXOF=!1;padOffset;isLE;buffer;view;finished=!1;length=0;pos=0;destroyed=!1;constructor(e,t,r,s){ar(e,"blockLen"),ar(t,"outputLen"),ar(r,"padOffset"),Fp(s,"isLE"),this.
blockLen=e,this.outputLen=t,this.padOffset=r,this.isLE=s,this.buffer=new Uint8Array(e),this.view=vu(this.buffer)}update(e){bu(this),mn(e);let{view:t,buffer:r,blockLen:s}=this,o=e.length,i=!1;for(let a=0;a<
o;){let c=Math.min(s-this.pos,o-a);if(c===s){if(o-a<2*s&&e.byteLength-a>=s){r.set(o===s?e:e.subarray(a,a+s)),this.process(t,0),r.fill(0),a+=s,i=!0;continue}let l=vu(e);for(;s<=o-a;a+=s)this.process(l,
a);i=!0;continue}r.set(a===0&&c===o?e:e.subarray(a,a+c),this.pos),this.pos+=c,a+=c,this.pos===s&&(this.process(t,0),this.pos=0,i=!0)}return this.length+=e.length,i&&this.roundClean(),this}digestInto(e){
bu(this),jp(e,this),this.finished=!0;let{buffer:t,view:r,blockLen:s,isLE:o}=this,{pos:i}=this;t[i++]=128,t.fill(0,i),this.padOffset>s-i&&(this.process(r,0),t.fill(0)),cm(r,s-8,this.length*8,o),this.process(
r,0),this.roundClean();let a=this.outputLen,c=a/4,l=this.get();if(a%4||c>l.length)throw new Error("invalid outputLen");for(let f=0,u=0;f<c;f++,u+=4){let h=l[f];o?(e[u]=h,e[u+1]=h>>>8,e[u+2]=h>>>16,e[u+
3]=h>>>24):(e[u]=h>>>24,e[u+1]=h>>>16,e[u+2]=h>>>8,e[u+3]=h)}}digest(){let{buffer:e,outputLen:t}=this;this.digestInto(e);let r=e.slice(0,t);return this.destroy(),r}_cloneIntoMeta(e){let{buffer:t,length:r,
finished:s,destroyed:o,pos:i}=this;return e.destroyed=o,e.finished=s,e.length=r,e.pos=i,i&&e.buffer.set(t),e}clone(){return this._cloneInto()}};function Pu(n,e,t){let r=0;for(let s=2,o=0;o<n.length;s++){
let i=2;for(;s%i;)i++;if(i===s){let a=e(s)%1*4294967296|0;n[o++]=a,r=(r<<5)-r+a|0}}if(r!==t)throw new Error("invalid SHA2 constants");return n}var Uu=Pu(new Uint32Array(8),Math.sqrt,-1516613119);var Du=Uint32Array.from([1779033703,4089235720,3144134277,2227873595,1013904242,4271175723,2773480762,1595750129,1359893119,2917565137,2600822924,725511199,528734635,4215389547,1541459225,327033209]);var lm=Pu(new Int32Array(64),Math.cbrt,-366505483),Va=new Int32Array(new ArrayBuffer(64)),Fu=!1;function hm(n,e,t){n[e]=t>>>24,n[e+1]=t>>>16,n[e+2]=t>>>8,n[e+3]=t}var ov=new Int32Array(8);function dm(n,e){
let t=n[0],r=n[1],s=n[2],o=n[3],i=n[4],a=n[5],c=n[6],l=n[7],f=0,u=0;for(let h=0;h<64;h+=2){let d=h&15,p=e[d];if(h>=16){let w=e[d+1&15],y=e[d+14&15];p=(p+((w>>>7|w<<25)^(w>>>18|w<<14)^w>>>3)|0)+(e[d+9&
15]+((y>>>17|y<<15)^(y>>>19|y<<13)^y>>>10)|0)|0,e[d]=p}f=((l+lm[h]|0)+p|0)+(c^i&(a^c))|0,f=f+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&r^s&(t^r))|
0,l=c,c=a,a=i,i=o+f|0,o=s,s=r,r=t,t=f+u|0;let m=h+1&15,g=e[m];if(h>=16){let w=e[m+1&15],y=e[m+14&15];g=(g+((w>>>7|w<<25)^(w>>>18|w<<14)^w>>>3)|0)+(e[m+9&15]+((y>>>17|y<<15)^(y>>>19|y<<13)^y>>>10)|0)|0,
e[m]=g}f=((l+lm[h+1]|0)+g|0)+(c^i&(a^c))|0,f=f+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&r^s&(t^r))|0,l=c,c=a,a=i,i=o+f|0,o=s,s=r,r=t,t=f+u|0}n[0]=
t+n[0]|0,n[1]=r+n[1]|0,n[2]=s+n[2]|0,n[3]=o+n[3]|0,n[4]=i+n[4]|0,n[5]=a+n[5]|0,n[6]=c+n[6]|0,n[7]=l+n[7]|0}function iv(n,e,t,r,s,o){o.set(t);for(let a=0;;a+=64){let c=Math.min(64,Math.max(0,e-a)),l=0;
for(;l+4<=c;l+=4){let d=a+l;s[l>>>2]=n[d]<<24|n[d+1]<<16|n[d+2]<<8|n[d+3]}for(let d=l>>>2;d<16;d++)s[d]=0;let f=0,u=24;for(;l<c;l++,u-=8)f|=n[a+l]<<u;e>=a&&c<64&&(s[l>>>2]=f|128<<u);let h=e-a<56;if(h&&
(s[15]=e*8),dm(o,s),h)break}let i=new Uint8Array(r);for(let a=0;a<r;a+=4)hm(i,a,o[a>>>2]);return i}function av(n,e,t,r){let s=!Fu,o=s?Va:new Int32Array(16),i=s?ov:new Int32Array(8);s&&(Fu=!0);try{return iv(
n,e,t,r,o,i)}finally{for(let a=0;a<16;a++)o[a]=0;for(let a=0;a<8;a++)i[a]=0;s&&(Fu=!1)}}function cv(n,e){let t=n.outputLen;return ku(n,119,(r,s)=>av(r,s,e,t))}var qu=class extends li{S;constructor(e,t){
super(64,e,8,!1);let r=new Int32Array(8);r.set(t),this.S=r}get(){return this.S}_cloneInto(e){return(e||=new this.constructor).S.set(this.S),this._cloneIntoMeta(e)}process(e,t){for(let r=0;r<16;r++,t+=
4)Va[r]=e.getInt32(t,!1);dm(this.S,Va)}roundClean(){for(let e=0;e<16;e++)Va[e]=0}destroy(){this.destroyed=!0,this.buffer.fill(0);for(let e=0;e<8;e++)this.S[e]=0}},Ku=class extends qu{constructor(){super(
32,Uu)}};var fm=(()=>{let n=new Uint32Array(160),e=BigInt,t=e(2),r=e(3),s=e(2**32);for(let o=2,i=0;i<160;o++){let a=2;for(;o%a;)a++;if(a<o)continue;let c=e(o)<<e(192),l=e(Math.ceil(Math.cbrt(o)*2**40))<<e(24),
f;do f=l,l=(t*f+c/(f*f))/r;while(l<f);n[i++]=Number(f/s),n[i++]=Number(f%s)}return n})(),za=new Uint32Array(16),Xa=new Uint32Array(16),lv=new Int32Array(16),ju=!1;function pm(n,e,t){let r=n[0]|0,s=n[1]|
0,o=n[2]|0,i=n[3]|0,a=n[4]|0,c=n[5]|0,l=n[6]|0,f=n[7]|0,u=n[8]|0,h=n[9]|0,d=n[10]|0,p=n[11]|0,m=n[12]|0,g=n[13]|0,w=n[14]|0,y=n[15]|0;for(let S=0;S<80;S++){let I=S&15;if(S>=16){let O=e[I+1&15],H=t[I+1&
15],F=e[I+14&15],K=t[I+14&15],oe=O>>>1^H<<31^O>>>8^H<<24^O>>>7,fe=O<<31^H>>>1^O<<24^H>>>8^O<<25^H>>>7,ae=F>>>19^K<<13^F<<3^K>>>29^F>>>6,Se=F<<13^K>>>19^F>>>29^K<<3^F<<26^K>>>6,Be=t[I+9&15]+t[I]+(fe>>>
0)+(Se>>>0);e[I]=e[I+9&15]+e[I]+oe+ae+(Be/2**32|0),t[I]=Be}let T=u>>>14^h<<18^u>>>18^h<<14^u<<23^h>>>9,R=u<<18^h>>>14^u<<14^h>>>18^u>>>9^h<<23,$=(y>>>0)+fm[2*S+1]+t[I]+((g^h&(p^g))>>>0)+(R>>>0),P=w+fm[2*
S]+e[I]+(m^u&(d^m))+T,G=r>>>28^s<<4^r<<30^s>>>2^r<<25^s>>>7,C=r<<4^s>>>28^r>>>2^s<<30^r>>>7^s<<25,te=r&o^a&(r^o),Q=s&i^c&(s^i);w=m,y=g,m=d,g=p,d=u,p=h;let U=(f>>>0)+$;u=l+P+(U/2**32|0)|0,h=U|0,l=a,f=c,
a=o,c=i,o=r,i=s;let V=$+(C>>>0)+(Q>>>0);r=P+G+te+(V/2**32|0)|0,s=V|0}let k=(n[1]>>>0)+(s>>>0);n[0]+=r+(k/2**32|0),n[1]=k,k=(n[3]>>>0)+(i>>>0),n[2]+=o+(k/2**32|0),n[3]=k,k=(n[5]>>>0)+(c>>>0),n[4]+=a+(k/
2**32|0),n[5]=k,k=(n[7]>>>0)+(f>>>0),n[6]+=l+(k/2**32|0),n[7]=k,k=(n[9]>>>0)+(h>>>0),n[8]+=u+(k/2**32|0),n[9]=k,k=(n[11]>>>0)+(p>>>0),n[10]+=d+(k/2**32|0),n[11]=k,k=(n[13]>>>0)+(g>>>0),n[12]+=m+(k/2**
32|0),n[13]=k,k=(n[15]>>>0)+(y>>>0),n[14]+=w+(k/2**32|0),n[15]=k}function um(n,e,t){if(t+4<=e)return n[t]<<24|n[t+1]<<16|n[t+2]<<8|n[t+3];let r=0;for(let s=0;s<4&&t+s<=e;s++)r|=(t+s<e?n[t+s]:128)<<24-
8*s;return r}function fv(n,e,t,r,s,o,i){s.set(t);let a=e<112?128:256;for(let l=0;l<a;l+=128){for(let f=0;f<16;f++)o[f]=um(n,e,l+f*8),i[f]=um(n,e,l+f*8+4);l+128===a&&(i[15]=e*8),pm(s,o,i)}let c=new Uint8Array(
r);for(let l=0;l<r;l+=4)hm(c,l,s[l>>>2]);return c}function uv(n,e,t,r){let s=!ju,o=s?lv:new Int32Array(16),i=s?za:new Uint32Array(16),a=s?Xa:new Uint32Array(16);s&&(ju=!0);try{return fv(n,e,t,r,o,i,a)}finally{
Ta(o,i,a),s&&(ju=!1)}}function hv(n,e){let t=n.outputLen;return ku(n,239,(r,s)=>uv(r,s,e,t))}var $u=class extends li{S;constructor(e,t){super(128,e,16,!1),this.S=new Int32Array(t)}get(){return this.S}_cloneInto(e){
return(e||=new this.constructor).S.set(this.S),this._cloneIntoMeta(e)}process(e,t){for(let r=0;r<16;r++,t+=8)za[r]=e.getUint32(t),Xa[r]=e.getUint32(t+4);pm(this.S,za,Xa)}roundClean(){Ta(za,Xa)}destroy(){
this.destroyed=!0,Ta(this.buffer,this.S)}},Wu=class extends $u{constructor(){super(64,Du)}};var Ya=cv(Su(()=>new Ku,Eu(1)),Uu);var po=hv(Su(()=>new Wu,Eu(3)),Du);var Za=Mt("NoAccess","InviteInvalid","Banned","AlreadyMember","NotAllowed","NoSuchTarget","TooLarge","Misplaced","OwnerMustStay","DeadlinePassed","DeadlineTooFar","BadSignature","WrongHome","StaleChai\
n","HandoffUnderWay","NotMember","Unsettled","WrongTurn","WrongKey","ReadOnly","SlowMode","NoCircles","Guarded","InvitePaused","InviteBusy","GroupClosed","NeedsPhrase","Archived","Inherited","Locked",
"Later"),mm=ri(8),dv={read(n){let e=Za.read(n);return e==="Later"?{kind:e,value:mm.read(n)}:e==="WrongTurn"||e==="WrongKey"||e==="SlowMode"||e==="InviteBusy"?{kind:e,value:L.read(n)}:e},write(n,e){Za.
write(n,typeof e=="string"?e:e.kind),typeof e!="string"&&(e.kind==="Later"?mm.write(n,e.value):L.write(n,e.value))}};function fr(n){return typeof n=="string"?n:n.kind==="Later"&&Gn(n.value)?"Unsettled":
n.kind}function Qa(n){return Vu(n,"WrongTurn")}function Vu(n,e){let t=n?.kind==="Refused"&&n.value;return typeof t=="object"&&t.kind===e?t.value:null}var pv=E({circle:v,name:me,maker:B,expires:L}),mv=de(
{SourceUnconfirmed:{},TargetUnconfirmed:{},TargetAhead:{value:L},TargetBehind:{value:L}}),gv=de({Declined:{},Stalled:{},CopyFailed:{},Incompatible:{value:wt},NoRoom:{},Clocks:{value:mv}}),zu=de({Committed:{
value:lr},Joined:{},Refused:{value:dv},Handoff:{value:gv},Pages:{value:v},Offers:{value:M(pv,256)},Homes:{homes:M(Ce,3),last:v},Attempt:{value:j},Seal:{value:_(gs)},Among:{index:L,siblings:M(v,11)},Returns:{
value:M(ce(v,j),2048)},Own:{value:M(ce(j,v),1024)},Current:{},Overloaded:{},Later:{value:tn}}),nn=Ur({group:v,tenure:L,time:L,request:_(v),heads:M(Fr,2048),verdicts:M(zu,258)},"request",v),Gu=E({opening:am,
slots:ct,closing:M(v)}),Xu=E({positions:E({start:j,end:j}),subtrees:M(v,106),last:de({Id:{value:v},Header:{value:lr}}),changes:M(co,7)}),wv=E({span:Gu,skips:ct,purges:M(Gu)}),ws=2048,fi=524288,gm=E({header:lr,
peaks:M(v),closing:M(v)}),yv=E({head:_(E({header:lr,peaks:M(v),roots:ao})),settings:Ha,membership:M(lo(zn),fi),seal:_(Gu),known:_(gm),page:_(wv),warrants:M(gs),below_floor:_(E({commit:gm,roots:ao}))}),
xv=de({Roster:{value:M(lo(zn),fi)},Bans:{value:M(lo(j),fi)},Invites:{value:M(lo(Na),fi)},Channels:{value:M(lo(Pa),fi)}}),bv=de({Slots:{value:ct},Skip:{value:Xu}}),vv=E({what:Mt("Group","DeletedGroup",
"User","Key"),reason:me}),Yu=de({Bytes:{retry_after_s:L},Length:{bytes_max:L},Circles:{most:L},Registrations:{retry_after_s:L}}),kv=de({Busy:{retry_after_ms:L},Unavailable:{},UnknownGroup:{},NotRegistered:{},
HandleTaken:{},NotAllowed:{},BadRequest:{value:me},Stopped:{},Full:{},Blocked:{value:vv},OverQuota:{value:Yu},BadToken:{},Overtaken:{place:j},OlderCopy:{},HistoryLost:{},Unsupported:{},Later:{value:tn}}),
ec=E({server:B,nonce:Qe}),Sv=E({tenure:L,time:L,signature:Oe}),Ev=de({Waiting:{},Idle:{},UpstreamDown:{},Check:{value:ec},CutOff:{},Overloaded:{value:Sv},Congested:{},Later:{value:ri(64)}}),tc=E({salt:Qe,
bytes:ct}),Ja=ie(nn),wm=de({Chain:{value:Vt},Verdicts:{value:Ja},Snapshot:{statement:Ja,streams:M(yv,ws)},Listing:{statement:Ja,header:lr,roots:ao,through:v,rows:xv},Tail:{statement:Ja,steps:M(bv,16384),
warrants:M(gs)},Renew:{},Done:{},Problem:{value:kv},Status:{value:Ev},Offers:{},Attested:{value:ie(ec)},Parcel:{value:tc},Vouch:ni,Branches:{chain:Vt,rivals:M(Vt,4)},Vault:{value:qa},Lag:{lag_s:_(L),witness:_(
B),is_signed_ahead:Ee},Markers:{value:ja},Later:{value:tn}}),ym=E({header:lr,peaks:M(v),start:j,before:M(v),ids:M(v,4096),closing:M(v)});var nc=E({user:B,home:B,group:v,known:L,tenure:L,last:_(v),hints:M(Ce),certificate:_(wn)}),rc=E({user:B,home:B,handle:me,certificate:_(wn),place:j}),Ov=de({Named:{},Rescue:{},Newest:{value:_(Ce)},Kept:{
rival_loss:L},RescueRiskingFork:{},RescueAhead:{}}),oc=E({group:v,tenure:L,record:_(v),nonce:Qe,entries:M(It),home:_(Ce),proof:_(Nu),sealed:_(E({from:B,parcel:tc})),extensions:ps}),Av=de({From:{start:j,
count:L},Before:{end:j,count:L},MessagesFrom:{start:j,end:j,count:L},MessagesBefore:{start:j,end:j,count:L}}),Ju=E({stream:v,known:_(j),window:Av}),xm=Mt("Full","Messages","Heads"),Mv=Mt("Roster","Ban\
s","Invites","Channels"),Rv=de({Open:{joins:M(It),wants:M(Ju),tail:_(xm),home:_(Ce),channels:M(ce(v,xm)),proof:_(Nu)},Read:{value:Ju},List:{stream:v,map:Mv,from:v,rows:L},HandOff:{order:ie(uo),target:Ce,
attempt:_(j)},Heads:{},Offers:{after:v},Homes:{},Seal:{stream:v,tenure:L,shown:_(ie(nn))},Own:{stream:v,from:j},Members:{want:Ju,users:M(B)},Check:{held:v,channels:M(v)},Later:{value:tn}}),mo=E({group:v,
tenure:L,record:_(v),user:B,via:_(B),nonce:Qe,expires:L,operation:Rv,certificate:_(wn),extensions:ps}),Cv=de({Submit:{value:oc},Ask:{ask:ie(mo),secret:Qe}}),sc=E({server:B,group:v,chain:Vt}),Lv=E({heads:M(
Fr),homes:M(Ce),statements:M(ie(nn))}),Zu=E({server:B,group:v,records:M(xt),attempt:j,terms:_(Lv)}),Qu=E({server:B,group:v,tenure:L,parcel:_(tc),member:_(B)}),bm=E({certificate:wn,signature:Oe}),vm=de(
{Chain:{group:v,known:L,last:_(v)},Lookup:{value:ie(nc)},Submit:{value:oc},Ask:{value:ie(mo)},Register:{value:ie(rc)},Found:{value:ie(fo)},Witness:{group:v,chain:Vt,statement:_(ie(nn))},ViaHome:{lookup:ie(
nc),request:Cv,time_left_ms:L,chain:_(Vt)},Attest:{value:Qe},Reached:{value:ie(ec)},Endorse:{value:ie(sc)},Mandate:{value:ie(Zu)},Deliver:{value:ie(Qu)},Tell:ni,Vouch:ni,Compare:{group:v,chain:_(Vt)},
Reopen:{chain:Vt,order:ie(ii),cosignature:_(bm),choice:Ov},Amend:{value:ie(cr)},Deposit:{value:ie(Ka)},Recall:{value:ie(Wa)},Unregister:{value:ie(Ga)},Appoint:{amendment:ie(cr),hint:Ce},Lag:{word:ie(sc),
cosignature:_(bm),clock:L},RegisterWithToken:{registration:ie(rc),token:me},Relist:{value:ie($a)},DismissRiskingFork:{value:ie(cr)}});var ys=ie(nn),eh=E({salt:Qe,signatures:M(Oe)}),jr=de({Fork:{group:v,records:M(xt),first:ys,second:ys},BeyondSeal:{group:v,records:M(xt),statement:ys,seal:It},Branches:{group:v,records:M(xt),first:xt,second:xt},
OtherPast:{group:v,records:M(xt),first:ys,second:ys,past:ym},Rollback:{group:v,records:M(xt),first:ys,second:ys,ask:mo,precedents:eh}});var ic=1,ac=16,km=E({witness:B,time:L,root:v}),Tv=E({witness:B,time:L,record:v,path:M(v,18),signature:Oe}),Sm=E({witnesses:M(B,ac),held:_(ce(L,j))}),Em=E({vouches:M(Tv,ac),chain:_(Vt)});var go=globalThis.process?.getBuiltinModule?.("node:crypto");var ui=new ei;function Z(n,e){return t=>(ui.clear(),ui.number(1,n),e.write(ui,t),go?.hash?.("sha256",ui.finish())??Ve(Ya(ui.finish())))}var hi=ce(v,v),b={entry:Z(1,ti(E({group:v,stream:v}),Hu)),signedEntry:Z(
2,ce(v,Oe)),salt:Z(3,Qe),author:Z(4,hi),commit:Z(5,lr),treeNode:Z(6,hi),treeRoot:Z(7,hi),mapPath:Z(8,B),mapLeaf:n=>Z(9,ce(B,n)),mapBranch:Z(10,hi),settings:Z(11,Ha),state:Nv,circle:Z(13,v),admission:Z(
14,E({group:v,stream:v,user:B})),record:Z(15,xt),charter:Z(16,fo),founding:Z(17,ce(ie(fo),B)),order:Z(18,uo),succession:Z(19,Ua),release:Z(20,ie(Ua)),ownerChange:Z(21,ho),card:Z(22,Da),statement:Hv,flatStatement:Z(
23,nn),ask:Z(24,mo),submit:Z(25,oc),parcelKey:Z(31,E({use:me,shared:v,receiver:B,salt:Qe})),lookup:Z(26,nc),registration:Z(27,rc),link:Z(28,ct),witness:Z(30,ie(ho)),nonce:Z(32,Qe),pages:Z(33,M(_(E({start:j,
count:j,withheld:M(ce(j,j)),skipped:M(ce(j,j))})))),endorsement:Z(35,sc),mandate:Z(36,Zu),delivery:Z(37,Qu),head:Z(80,Fr),heads:Z(81,Ur({group:v,tenure:L,time:L,request:_(v),root:v,verdicts:M(zu)},"re\
quest",v)),text:Z(82,ce(Qe,me)),heldHeads:Z(84,M(v)),precedents:Z(85,eh),appointment:Z(90,ce(B,B)),certificate:Z(91,E({user:B,number:L,key:B})),recoverySeed:Z(92,Qe),signingSeed:Z(93,ce(Qe,L)),sealingKey:Z(
94,v),deposit:Z(95,Ka),recall:Z(96,Wa),relisting:Z(98,$a),vaultList:Z(99,nm),residence:Z(100,E({user:B,serial:j,home:_(Ce)})),binding:Z(101,ai),homeProof:Z(102,ce(_(Ce),v)),namerSeed:Z(103,Qe),boundSeed:Z(
93,ce(ce(Qe,L),Ee)),unregistration:Z(97,Ga),vouch:Z(50,km),vouchLeaf:Z(51,v),vouchNode:Z(52,hi),lossOrder:Z(60,ii),loss:Z(61,Iu),amendment:Z(62,cr),consent:Z(63,ie(cr)),entrustment:Z(65,uo),amendmentWitness:Z(
64,ce(ie(cr),_(Oe)))},Iv=Z(12,si),_v=Z(12,ti(si,E({channels:v,citation:j}))),Bv=Z(12,E({inner:v,members:j,extensions:v}));function Nv(n){let e=n.channels===ue&&n.citation===0n?Iv(n):_v(n);return n.extensions===
ue?e:Bv({...n,inner:e})}function th(n){let e=[n.map(b.head)];for(let t=e[0]??[];t.length>1;e.push(t))t=t.flatMap((r,s,o)=>s%2?[]:[b.treeNode([r,o[s+1]??ue])]);return e}function Hv(n){let{heads:e,verdicts:t}=n,
[r,s]=[e[0],t.at(-1)];if(e.length>1)return b.heads({...n,root:th(e).at(-1)?.[0]??ue});if(!r||s?.kind!=="Among")return b.flatStatement(n);let o=(i,a,c)=>b.treeNode(s.index>>>c&1?[a,i]:[i,a]);return b.heads(
{...n,root:s.siblings.reduce(o,b.head(r)),verdicts:t.slice(0,-1)})}function lc(n,e,t=()=>{}){if(!Array.isArray(n))throw new TypeError(`"${e}" expected array, got type=${typeof n}`);for(let r=0;r<n.length;r++)t(n[r],`${e}[${r}]`);return n}var pt=(n,e,t)=>mn(n,e,t),wo=ar;function qr(n,e="object"){if(n===null||typeof n!="object"||Array.isArray(n)||ArrayBuffer.isView(n)||Object.prototype.toString.call(n)!=="[object Object]")throw new TypeError(e==="object"?"expected val\
id options object":`"${e}" expected object, got type=${typeof n}`);return n}var Om=(n,e)=>Object.prototype.hasOwnProperty.call(n,e);function $e(n,e){let t=n;if(Om(t,e))return n[e];if(e in t){for(let r=Object.
getPrototypeOf(t);r!==null;r=Object.getPrototypeOf(r))if(Om(r,e)){if(r===Object.prototype)return;throw new TypeError(`param "${String(e)}" is invalid: expected own property`)}}}function xs(n,e){if(typeof n!=
"function")throw new TypeError(`"${e}" is invalid: expected function, got ${typeof n}`);return n}var Mm=Ve,nh=(...n)=>At(...n),Rm=n=>Le(n),di=Ca,pi=n=>no(n),cc=BigInt(0),Am=BigInt(1),Pv=n=>n?`"${n}" `:
"";function yn(n,e=""){if(typeof n!="boolean")throw new TypeError(Pv(e)+"expected boolean, got type="+typeof n);return n}function Uv(n){if(typeof n=="bigint"){if(!Kr(n))throw new RangeError("positive \
bigint expected, got "+n)}else wo(n);return n}function mi(n,e=""){if(typeof n!="number"){let t=e&&`"${e}" `;throw new TypeError(t+"expected number, got type="+typeof n)}if(!Number.isSafeInteger(n)){let t=e&&
`"${e}" `;throw new RangeError(t+"expected safe integer, got "+n)}}function Cm(n){if(typeof n!="string")throw new TypeError("hex string expected, got "+typeof n);return n===""?cc:BigInt("0x"+n)}function fc(n){return Cm(Ve(n))}function Bn(n){return Cm(Ve(Nn(mn(n)).reverse()))}
function rh(n,e){if(ar(e),e===0)throw new Error("zero output length is invalid");n=Uv(n);let t=e*2,r=n.toString(16);if(r.length>t)throw new RangeError("number is too large");return Le(r.padStart(t,"0"))}
function $r(n,e){return rh(n,e).reverse()}function Nn(n){return Uint8Array.from(pt(n))}function Kr(n){return typeof n=="bigint"&&cc<=n}function sh(n,e,t){return Kr(n)&&Kr(e)&&Kr(t)&&e<=n&&n<t}function bs(n,e,t,r){if(!sh(e,t,r))throw new RangeError("expected valid "+n+": "+t+" <= n < "+r+
", got "+e)}function oh(n){if(n<cc)throw new Error("expected non-negative bigint, got "+n);return n===cc?0:n.toString(2).length}var Lm=n=>(wo(n,"n"),(Am<<BigInt(n))-Am);function xn(n,e={},t={},r="object"){qr(n,r),qr(e,"fields"),qr(t,"optFields");function s(i,a,c){let l=r==="object"?`param "${String(i)}"`:`"${r}.${String(i)}"`,f;if(!c&&a==="function")f=n[i];else try{f=
$e(n,i)}catch{throw new TypeError(`${l} is invalid: expected own property`)}if(c&&f===void 0)return;let u=typeof f;if(u!==a||f===null)throw new TypeError(`${l} is invalid: expected ${a}, got ${u}`)}let o=(i,a)=>Object.
entries(i).forEach(([c,l])=>s(c,l,a));o(e,!1),o(t,!0)}var Et=BigInt(0),et=BigInt(1),vs=BigInt(2),_m=BigInt(3),ih=BigInt(4),Bm=BigInt(5),Dv=BigInt(7),Nm=BigInt(8),Fv=BigInt(9),jv=BigInt(15),Hm=BigInt(16),qv=BigInt("0x10000000000000000");function Ye(n,e){if(e<=
Et)throw new Error("mod: expected positive modulus, got "+e);let t=n%e;return t>=Et?t:e+t}function Kv(n,e,t){if(t<=et)throw new Error("pow: expected modulus > 1, got "+t);if(typeof e!="bigint")throw new TypeError(
"invalid exponent: expected bigint, got "+typeof e);if(e<Et)throw new Error("invalid exponent, negatives unsupported");if(e===Et)return et;if(e===et)return n;let r=n%t;if(r<Et&&(r+=t),e<qv){let a=et;for(;e>
Et;)e&et&&(a=a*r%t),r=r*r%t,e>>=et;return a}let s=[];for(;e>Et;)s.push(Number(e&jv)),e>>=ih;let o=new Array(16);o[0]=et,o[1]=r;for(let a=2;a<16;a++)o[a]=o[a-1]*r%t;let i=o[s[s.length-1]];for(let a=s.length-
2;a>=0;a--){i=i*i%t,i=i*i%t,i=i*i%t,i=i*i%t;let c=s[a];c!==0&&(i=i*o[c]%t)}return i}function bn(n,e,t){if(t<=et)throw new Error("pow2: expected modulus > 1, got "+t);if(e<Et)throw new Error("pow2: exp\
ected non-negative exponent, got "+e);let r=n;for(;e-- >Et;)r*=r,r%=t;return r}function Tm(n,e){if(n===Et)throw new Error("invert: expected non-zero number");if(e<=et)throw new Error("invert: expected\
 modulus > 1, got "+e);let t=Ye(n,e),r=e,s=Et,o=et;for(;t!==Et;){let a=r/t,c=r-t*a,l=s-o*a;r=t,t=c,s=o,o=l}if(r!==et)throw new Error("invert: does not exist");return Ye(s,e)}function ah(n,e,t){let r=n;if(!r.eql(r.sqr(e),t))throw new Error("Cannot find square root")}function ch(n,e){if((n&et)===Et)throw new Error(e+": expected odd modulus, got "+n)}function Pm(n,e){let t=n,
r=(t.ORDER+et)/ih,s=t.pow(e,r);return ah(t,s,e),s}function $v(n,e){let t=n,r=(t.ORDER-Bm)/Nm,s=t.mul(e,vs),o=t.pow(s,r),i=t.mul(e,o),a=t.mul(t.mul(i,vs),o),c=t.mul(i,t.sub(a,t.ONE));return ah(t,c,e),c}
function Wv(n){let e=dc(n),t=Um(n),r=t(e,e.neg(e.ONE)),s=t(e,r),o=t(e,e.neg(r)),i=(n+Dv)/Hm;return((a,c)=>{let l=a,f=l.pow(c,i),u=l.mul(f,r),h=l.mul(f,s),d=l.mul(f,o),p=l.eql(l.sqr(u),c),m=l.eql(l.sqr(
h),c);f=l.cmov(f,u,p),u=l.cmov(d,h,m);let g=l.eql(l.sqr(u),c),w=l.cmov(f,u,g);return ah(l,w,c),w})}function Um(n){if(n<_m)throw new Error("sqrt is not defined for small field");ch(n,"tonelliShanks");let e=n-
et,t=0;for(;e%vs===Et;)e/=vs,t++;let r=vs,s=dc(n);for(;gi(s,r)===1;)if(r++>1e3)throw new Error("Cannot find square root: probably non-prime P");if(t===1)return Pm;let o=s.pow(r,e),i=(e+et)/vs;return function(c,l){
let f=c;if(f.is0(l))return l;if(gi(f,l)!==1)throw new Error("Cannot find square root");let u=t,h=f.mul(f.ONE,o),d=f.pow(l,e),p=f.pow(l,i);for(;!f.eql(d,f.ONE);){if(f.is0(d))throw new Error("Cannot fin\
d square root: probably non-prime P");let m=1,g=f.sqr(d);for(;!f.eql(g,f.ONE);)if(m++,g=f.sqr(g),m===u)throw new Error("Cannot find square root");let w=et<<BigInt(u-m-1),y=f.pow(h,w);u=m,h=f.sqr(y),d=
f.mul(d,h),p=f.mul(p,y)}return p}}function Gv(n){return ch(n,"Fp.sqrt"),n%ih===_m?Pm:n%Nm===Bm?$v:n%Hm===Fv?Wv(n):Um(n)}var Dm=(n,e)=>(Ye(n,e)&et)===et,Vv=["create","isValid","is0","neg","inv","sqrt",
"sqr","eql","add","sub","mul","pow","div","addN","subN","mulN","sqrN"];function yo(n){if(qr(n,"field"),typeof n.ORDER!="bigint")throw new TypeError('param "ORDER" is invalid: expected bigint, got '+typeof n.
ORDER);mi(n.BYTES,"BYTES"),mi(n.BITS,"BITS");for(let e of Vv)xs(n[e],"field."+e);if(n.BYTES<1||n.BITS<1)throw new Error("invalid field: expected BYTES/BITS > 0");if(n.ORDER<=et)throw new Error("invali\
d field: expected ORDER > 1, got "+n.ORDER);return n}function hc(n,e,t=!1){yo(n),lc(e,"nums"),yn(t,"passZero");let r=n,s=new Array(e.length).fill(t?r.ZERO:void 0),o=e.reduce((a,c,l)=>r.is0(c)?a:(s[l]=a,r.mul(a,c)),r.ONE),i=r.inv(o);return e.reduceRight(
(a,c,l)=>r.is0(c)?a:(s[l]=r.mul(a,s[l]),r.mul(a,c)),i),s}function gi(n,e){yo(n);let t=n;ch(t.ORDER,"FpLegendre");let r=(t.ORDER-et)/vs,s=t.pow(e,r),o=t.eql(s,t.ONE),i=t.eql(s,t.ZERO),a=t.eql(s,t.neg(t.ONE));if(!o&&!i&&!a)throw new Error("invalid Legendre sy\
mbol result");return o?1:i?0:-1}function zv(n,e){if(e!==void 0&&wo(e),n<=Et)throw new Error("invalid n length: expected positive n, got "+n);if(e!==void 0&&e<1)throw new Error("invalid n length: expected positive bit length, got "+e);
let t=oh(n);if(e!==void 0&&e<t)throw new Error(`invalid n length: expected nBitLength (${e}) >= bitLen(n) (${t})`);let r=e!==void 0?e:t,s=Math.ceil(r/8);return{nBitLength:r,nByteLength:s}}var Im=new WeakMap,
uc=class{ORDER;BITS;BYTES;isLE;ZERO=Et;ONE=et;_lengths;_mod;constructor(e,t={}){if(e<=et)throw new Error("invalid field: expected ORDER > 1, got "+e);let r;this.isLE=!1,xn(t,{},{BITS:"number",sqrt:"fu\
nction",isLE:"boolean",allowedLengths:"object",modFromBytes:"boolean"});let s=$e(t,"BITS"),o=$e(t,"sqrt"),i=$e(t,"isLE"),a=$e(t,"allowedLengths"),c=$e(t,"modFromBytes");typeof s=="number"&&(r=s),typeof o==
"function"&&Object.defineProperty(this,"sqrt",{value:o,enumerable:!0}),typeof i=="boolean"&&(this.isLE=i),a&&(this._lengths=Object.freeze(a.slice())),typeof c=="boolean"&&(this._mod=c);let{nBitLength:l,
nByteLength:f}=zv(e,r);if(f>2048)throw new Error("invalid field: expected ORDER of <= 2048 bytes");this.ORDER=e,this.BITS=l,this.BYTES=f,Object.freeze(this)}create(e){return Ye(e,this.ORDER)}isValid(e){
if(typeof e!="bigint")throw new TypeError("invalid field element: expected bigint, got "+typeof e);return Et<=e&&e<this.ORDER}is0(e){return e===Et}isValidNot0(e){return!this.is0(e)&&this.isValid(e)}isOdd(e){
return(e&et)===et}neg(e){return Ye(-e,this.ORDER)}eql(e,t){return e===t}sqr(e){return Ye(e*e,this.ORDER)}add(e,t){return Ye(e+t,this.ORDER)}sub(e,t){return Ye(e-t,this.ORDER)}mul(e,t){return Ye(e*t,this.
ORDER)}pow(e,t){return Kv(e,t,this.ORDER)}div(e,t){return Ye(e*Tm(t,this.ORDER),this.ORDER)}sqrN(e){return e*e}addN(e,t){return e+t}subN(e,t){return e-t}mulN(e,t){return e*t}inv(e){return Tm(e,this.ORDER)}sqrt(e){
let t=Im.get(this);return t||Im.set(this,t=Gv(this.ORDER)),t(this,e)}toBytes(e){return this.isLE?$r(e,this.BYTES):rh(e,this.BYTES)}fromBytes(e,t=!1){pt(e),yn(t,"skipValidation");let{_lengths:r,BYTES:s,
isLE:o,ORDER:i,_mod:a}=this;if(r){if(e.length<1||!r.includes(e.length)||e.length>s)throw new Error("Field.fromBytes: expected "+r+" bytes, got "+e.length);let l=new Uint8Array(s);l.set(e,o?0:l.length-
e.length),e=l}if(e.length!==s)throw new Error("Field.fromBytes: expected "+s+" bytes, got "+e.length);let c=o?Bn(e):fc(e);if(a&&(c=Ye(c,i)),!t&&!this.isValid(c))throw new Error("invalid field element:\
 outside of range 0..ORDER");return c}invertBatch(e){return hc(this,e,!0)}cmov(e,t,r){return yn(r,"condition"),r?t:e}};function dc(n,e={}){return Object.freeze(uc.prototype),new uc(n,e)}var uh=BigInt(0),wi=BigInt(1),Xv=BigInt(4),lh=16,Fm=128,Yv=5,jm=2**31;function yi(n){let e=n;if(typeof e!="function")throw new TypeError('"Point" expected constructor, got type='+typeof n);xs(e.fromAffine,
"Point.fromAffine"),xs(e.fromBytes,"Point.fromBytes"),xs(e.fromHex,"Point.fromHex"),qr(e.BASE,"Point.BASE"),qr(e.ZERO,"Point.ZERO"),yo(e.Fp),yo(e.Fn)}function Km(n,e){yi(n),$m(e,n);let t=hc(n.Fp,e.map(
r=>r.Z));return e.map((r,s)=>n.fromAffine(r.toAffine(t[s])))}function Jv(n,e,t=1){if(wo(n,"windowSize"),n<t||n>e)throw new RangeError("invalid window size, expected ["+t+".."+e+"], got W="+n)}function Zv(n,e){
let t=n*(4*e+128);if(t>jm)throw new RangeError("invalid window size: table would need ~"+Math.ceil(t/2**20)+" MiB, max "+jm/2**20+" MiB")}function Qv(n,e){if(n!==void 0){xs(n,"randomBytes");try{let t=n(
e);if(!di(t)||t.length!==e)return}catch{return}return n}}function $m(n,e){lc(n,"points"),n.forEach((t,r)=>{if(!(t instanceof e))throw new Error("invalid point at index "+r)})}function ek(n,e,t){if(!Array.
isArray(n))throw new Error("array of scalars expected");n.forEach((r,s)=>{if(!(t===void 0?e.isValid(r):Kr(r)&&r<t))throw new Error("invalid scalar at index "+s)})}var Wm=new WeakMap;function fh(n){return Wm.
get(n)||1}function tk(n,e){let t=n.double(),r=[n];for(let s=1;s<e;s++)r.push(r[s-1].add(t));return r}function nk(n,e){let t=2**e,r=t/2,s=BigInt(t-1),o=[];for(;n>uh;){let i=0;n&wi&&(i=Number(n&s),i>=r&&
(i-=t),n-=BigInt(i)),o.push(i),n>>=wi}return o}function rk(n,e,t){let r=2**e,s=r/2,o=BigInt(r-1),i=BigInt(e),a=[];for(let c=0;c<t;c++){let l=Number(n&o);n>>=i,l>s&&(l-=r,n+=wi),a.push(l)}if(n!==uh)throw new Error(
"invalid wnaf");return a}function sk(n,e,t){let r=0;for(let o of t)r=Math.max(r,o.length);let s=n;for(let o=r-1;o>=0;o--){o!==r-1&&(s=s.double());for(let i=0;i<t.length;i++){let a=t[i][o];if(a){let c=e[i][Math.
abs(a)-1>>1];s=s.add(a<0?c.negate():c)}}}return s}var pc=class{Point;BASE;ZERO;randomBytes;wnafPrecomputes=new WeakMap;baseCanBeBlinded;bits;constructor(e,t){yi(e),this.randomBytes=Qv(t,lh),this.Point=
e,this.BASE=e.BASE,this.ZERO=e.ZERO,this.bits=e.Fn.BITS}buildWnafTable(e,t,r){let s=Math.ceil(r/t)+1,o=2**(t-1),i=[],a=e;for(let c=0;c<s;c++){let l=a;for(let f=0;f<o;f++)i.push(l),l=l.add(a);a=i[i.length-
1].double()}return{W:t,bits:r,windows:s,comp:i}}wnafCachedCT(e,t){let{W:r,windows:s,comp:o}=e,i=2**(r-1),a=rk(t,r,s),c=this.ZERO,l=this.BASE;for(let f=0;f<s;f++){let u=a[f],h=f*i,d=Math.abs(u)-1,p=o[h];
for(let g=1;g<i;g++)p=g===d?o[h+g]:p;let m=p.negate();u===0?l=l.add(o[h]):c=c.add(u<0?m:p)}return{p:c,f:l}}getWnafPrecomputes(e,t,r,s){let o=this.wnafPrecomputes.get(t),i=o?.find(a=>a.W===e&&a.bits===
r);return i||(i=this.buildWnafTable(t,e,r),typeof s=="function"&&(i={...i,comp:s(i.comp)}),o||(o=[],this.wnafPrecomputes.set(t,o)),o.push(i)),i}assertPoint(e){if(!(e instanceof this.Point))throw new TypeError(
'"point" expected Point instance, got type='+typeof e)}validateMulInput(e,t){if(this.assertPoint(e),!sh(t,wi,this.Point.Fn.ORDER))throw new Error("invalid scalar")}runCT(e,t,r,s){let o=fh(e);return o===
1?this.fixedWindowCT(e,t,r):this.wnafCachedCT(this.getWnafPrecomputes(o,e,r,s),t)}mulCT(e,t,r){return this.validateMulInput(e,t),this.runCT(e,t,this.bits,r)}mulCTBlinded(e,t,r){if(this.validateMulInput(
e,t),this.randomBytes===void 0)throw new Error("randomBytes is required for scalar blinding");let s=this.Point.Fn.BITS+Fm,o=this.randomBytes(lh);if(!di(o)||o.length!==lh)throw new Error("randomBytes r\
eturned invalid byte array");o[0]=o[0]&63|128;let i=t+fc(o)*this.Point.Fn.ORDER;return this.runCT(e,i,s,r)}fixedWindowCT(e,t,r){let s=Yv,o=1<<s,i=Lm(s),a=new Array(o);a[0]=this.ZERO;for(let f=1;f<o;f++)
a[f]=a[f-1].add(e);let c=Math.ceil(r/s),l=this.ZERO;for(let f=c-1;f>=0;f--){if(f!==c-1)for(let d=0;d<s;d++)l=l.double();let u=Number(t>>BigInt(f*s)&i),h=a[0];for(let d=1;d<o;d++)h=d===u?a[d]:h;l=l.add(
h)}return{p:l,f:l}}shouldBlind(e,t){return this.randomBytes===void 0?!1:t===wi?!0:e!==this.BASE?!1:(this.baseCanBeBlinded===void 0&&(this.baseCanBeBlinded=this.mulUnsafe(this.BASE,this.Point.Fn.ORDER).
is0()),this.baseCanBeBlinded)}mulSecret(e,t,r,s){return this.shouldBlind(e,r)?this.mulCTBlinded(e,t,s):this.mulCT(e,t,s)}mulUnsafe(e,t,r){if(this.assertPoint(e),!Kr(t))throw new Error("invalid scalar");
let s=fh(e);if(s===1||t>=this.Point.Fn.ORDER)return ok(this.Point,[e],[t],!0);let o=this.getWnafPrecomputes(s,e,this.bits,r);return this.wnafCachedCT(o,t).p}setWindowSize(e,t){this.assertPoint(e),Jv(t,
this.bits);let r=Math.ceil((this.bits+Fm)/t)+1;Zv(r*2**(t-1),this.Point.Fp.BYTES),Wm.set(e,t),this.wnafPrecomputes.delete(e)}hasWindowSize(e){return fh(e)!==1}};function ok(n,e,t,r=!1){if(yi(n),$m(e,n),
yn(r,"allowOversized"),ek(t,n.Fn,r?n.Fn.ORDER**Xv:void 0),e.length!==t.length)throw new Error("arrays of points and scalars must have equal length");let s=e.map(i=>tk(i,4)),o=t.map(i=>nk(i,4));return sk(
n.ZERO,s,o)}function qm(n,e,t){if(e){if(e.ORDER!==n)throw new Error("Field.ORDER must match order: Fp == p, Fn == n");return yo(e),e}else return dc(n,{isLE:t})}function Gm(n,e,t={},r){if(n!=="weierstrass"&&n!=="e\
dwards")throw new Error('expected curve type "weierstrass" or "edwards"');if(r===void 0&&(r=n==="edwards"),!e||typeof e!="object")throw new Error(`expected valid ${n} CURVE object`);xn(t);let s=n==="w\
eierstrass"?"b":"d",o={};for(let c of["p","n","h","Gx","Gy","a",s]){let l=$e(e,c);l!==void 0&&(o[c]=l)}for(let c of["p","n","h"]){let l=o[c];if(!(Kr(l)&&l!==uh))throw new Error(`CURVE.${c} must be pos\
itive bigint`)}let i=qm(o.p,$e(t,"Fp"),r),a=qm(o.n,$e(t,"Fn"),r);for(let c of["Gx","Gy","a",s])if(!i.isValid(o[c]))throw new Error(`CURVE.${c} must be valid field element of CURVE.Fp`);return e=Object.
freeze({...e,...o}),{CURVE:e,Fp:i,Fn:a}}function mc(n,e){return function(r){let s=n(r);return{secretKey:s,publicKey:e(s)}}}var gc=BigInt(0),xi=BigInt(1),wc=BigInt(2),ik=BigInt(4),Vm=BigInt(8);function ak(n,e,t,r){let s=n.sqr(t),o=n.sqr(r),i=n.add(n.mul(e.a,s),o),a=n.add(n.ONE,n.mul(e.d,n.mul(s,o)));return n.eql(i,a)}function zm(n,e={}){
xn(e,{},{FpFnLE:"boolean"},"extraOpts");let t=e,r=Gm("edwards",n,t,$e(t,"FpFnLE")),{Fp:s,Fn:o}=r,i=r.CURVE,{h:a}=i;if(gi(s,i.a)!==1)throw new Error("edwards: CURVE.a must be a square in Fp for complet\
e addition formulas");if(gi(s,i.d)!==-1)throw new Error("edwards: CURVE.d must be a non-square in Fp for complete addition formulas");xn(t,{},{uvRatio:"function",randomBytes:"function"});let c=$e(t,"r\
andomBytes")??pi,l=$e(t,"uvRatio"),f=wc<<BigInt(s.BYTES*8)-xi;if(!s.isLE)throw new RangeError("edwards: Fp must be little-endian");if(s.ORDER>=f>>xi)throw new RangeError("edwards: Fp needs a spare top\
 bit for the sign of x, use wider Fp");function u(k){if(!s.isOdd)throw new Error("Field does not have .isOdd()");return s.isOdd(k)}let h=l===void 0?(k,S)=>{try{return{isValid:!0,value:s.sqrt(s.div(k,S))}}catch{
return{isValid:!1,value:gc}}}:l;if(!ak(s,i,i.Gx,i.Gy))throw new Error("bad curve params: generator point");let d=s.eql(i.a,s.neg(s.ONE))?k=>s.neg(k):s.eql(i.a,s.ONE)?k=>k:k=>s.mul(i.a,k);function p(k,S,I=!1){
let T=I?xi:gc;return bs("coordinate "+k,S,T,s.ORDER),S}function m(k){if(!(k instanceof g))throw new Error("EdwardsPoint expected")}class g{static BASE=new g(i.Gx,i.Gy,s.ONE,s.mul(i.Gx,i.Gy));static ZERO=new g(
s.ZERO,s.ONE,s.ONE,s.ZERO);static Fp=s;static Fn=o;X;Y;Z;T;constructor(S,I,T,R){this.X=p("x",S),this.Y=p("y",I),this.Z=p("z",T,!0),this.T=p("t",R),Object.freeze(this)}static CURVE(){return i}static fromAffine(S){
if(S instanceof g)throw new Error("extended point not allowed");let{x:I,y:T}=S||{};return p("x",I),p("y",T),new g(I,T,s.ONE,s.mul(I,T))}static fromBytes(S,I=!1){let T=s.BYTES,{a:R,d:$}=i;S=Nn(pt(S,T,"\
point")),yn(I,"zip215");let P=Nn(S),G=S[T-1];P[T-1]=G&-129;let C=Bn(P),te=I?f:s.ORDER;bs("point.y",C,gc,te);let Q=s.sqr(C),U=s.sub(Q,s.ONE),V=s.sub(s.mulN($,Q),R),{isValid:O,value:H}=h(U,V);if(!O)throw new RangeError(
"bad point: invalid y coordinate");let F=u(H),K=(G&128)!==0;if(!I&&s.is0(H)&&K)throw new RangeError("bad point: x=0 and x_0=1");return K!==F&&(H=s.neg(H)),g.fromAffine({x:H,y:I?s.create(C):C})}static fromHex(S,I=!1){
return g.fromBytes(Rm(S),I)}get x(){return this.toAffine().x}get y(){return this.toAffine().y}precompute(S=6,I=!0){return yn(I,"isLazy"),y.setWindowSize(this,S),I||this.multiply(wc),this}assertValidity(){
let S=this,{a:I,d:T}=i;if(S.is0())throw new RangeError("bad point: ZERO");let{X:R,Y:$,Z:P,T:G}=S,C=s.sqr(R),te=s.sqr($),Q=s.sqr(P),U=s.sqr(Q),V=s.mul(C,I),O=s.mul(s.add(V,te),Q),H=s.add(U,s.mul(T,s.mul(
C,te)));if(!s.eql(O,H))throw new RangeError("bad point: equation left != right (1)");let F=s.mul(R,$),K=s.mul(P,G);if(!s.eql(F,K))throw new RangeError("bad point: equation left != right (2)")}equals(S){
m(S);let{X:I,Y:T,Z:R}=this,{X:$,Y:P,Z:G}=S,C=s.mul(I,G),te=s.mul($,R),Q=s.mul(T,G),U=s.mul(P,R);return s.eql(C,te)&&s.eql(Q,U)}is0(){return this.equals(g.ZERO)}negate(){return new g(s.neg(this.X),this.
Y,this.Z,s.neg(this.T))}double(){let{X:S,Y:I,Z:T}=this,R=s.sqr(S),$=s.sqr(I),P=s.mul(s.sqr(T),wc),G=d(R),C=s.addN(S,I),te=s.sub(s.subN(s.sqr(C),R),$),Q=s.addN(G,$),U=s.subN(Q,P),V=s.subN(G,$),O=s.mul(
te,U),H=s.mul(Q,V),F=s.mul(te,V),K=s.mul(U,Q);return new g(O,H,K,F)}add(S){m(S);let{d:I}=i,{X:T,Y:R,Z:$,T:P}=this,{X:G,Y:C,Z:te,T:Q}=S,U=s.mul(T,G),V=s.mul(R,C),O=s.mul(s.mulN(P,I),Q),H=s.mul($,te),F=s.
sub(s.subN(s.mulN(s.addN(T,R),s.addN(G,C)),U),V),K=s.subN(H,O),oe=s.addN(H,O),fe=s.sub(V,d(U)),ae=s.mul(F,K),Se=s.mul(oe,fe),Be=s.mul(F,fe),st=s.mul(K,oe);return new g(ae,Se,st,Be)}subtract(S){return m(
S),this.add(S.negate())}multiply(S){if(!o.isValidNot0(S))throw new RangeError("invalid scalar: expected 1 <= sc < curve.n");let{p:I,f:T}=y.mulSecret(this,S,a,w);return w([I,T])[0]}multiplyUnsafe(S){if(!o.
isValid(S))throw new RangeError("invalid scalar: expected 0 <= sc < curve.n");return S===gc?g.ZERO:this.is0()||S===xi?this:y.mulUnsafe(this,S,w)}isSmallOrder(){return this.clearCofactor().is0()}isTorsionFree(){
return y.mulUnsafe(this,i.n).is0()}toAffine(S){let I=this,T=S;if(T!=null&&typeof T!="bigint")throw new TypeError('"invertedZ" expected bigint, got type='+typeof T);let{X:R,Y:$,Z:P}=I,G=I.is0();T==null&&
(T=G?s.create(Vm):s.inv(P));let C=s.mul(R,T),te=s.mul($,T),Q=s.mul(P,T);if(G)return{x:s.ZERO,y:s.ONE};if(!s.eql(Q,s.ONE))throw new Error("invZ was invalid");return{x:C,y:te}}clearCofactor(){return a===
xi?this:a===wc?this.double():a===ik?this.double().double():a===Vm?this.double().double().double():this.multiplyUnsafe(a)}toBytes(){let{x:S,y:I}=this.toAffine(),T=s.toBytes(I);return T[T.length-1]|=u(S)?
128:0,T}toHex(){return Mm(this.toBytes())}toString(){return`<Point ${this.is0()?"ZERO":this.toHex()}>`}}let w=k=>Km(g,k),y=new pc(g,c);return y.bits>=6&&g.BASE.precompute(6),Object.freeze(g.prototype),
Object.freeze(g),g}function Xm(n,e,t={}){if(yi(n),typeof e!="function")throw new Error('"hash" function param is required');let r=e,s=t;xn(s,{},{adjustScalarBytes:"function",randomBytes:"function",domain:"function",prehash:"\
function",zip215:"boolean",mapToCurve:"function",toMontgomery:"function",toMontgomerySecret:"function"});let o=$e(s,"prehash"),{BASE:i,Fp:a,Fn:c}=n;if(!c.isLE)throw new RangeError("eddsa: Fn must be l\
ittle-endian");let l=r.outputLen,f=2*a.BYTES;if(l!==void 0&&(mi(l,"hash.outputLen"),l!==f))throw new Error(`hash.outputLen must be ${f}, got ${l}`);let u=$e(s,"randomBytes")??pi,h=$e(s,"toMontgomery"),
d=$e(s,"toMontgomerySecret"),p=$e(s,"adjustScalarBytes"),m=p===void 0?O=>O:p,g=$e(s,"domain"),w=g===void 0?(O,H,F)=>{if(yn(F,"phflag"),H.length||F)throw new Error("Contexts/pre-hash are not supported");
return O}:g;function y(O){return c.create(Bn(O))}function k(O){let H=C.secretKey;pt(O,C.secretKey,"secretKey");let F=pt(r(O),2*H,"hashedSecretKey"),K=m(F.slice(0,H)),oe=F.slice(H,2*H),fe=y(K);return{head:K,
prefix:oe,scalar:fe}}function S(O){let{head:H,prefix:F,scalar:K}=k(O),oe=i.multiply(K),fe=oe.toBytes();return{head:H,prefix:F,scalar:K,point:oe,pointBytes:fe}}function I(O){return S(O).pointBytes}function T(O=Uint8Array.
of(),...H){let F=nh(...H);return y(r(w(F,pt(O,void 0,"context"),!!o)))}function R(O,H,F={}){xn(F,{},{},"options"),O=Nn(pt(O,void 0,"message"));let K=$e(F,"context");K!==void 0&&(K=Nn(pt(K,void 0,"cont\
ext"))),o&&(O=o(O));let{prefix:oe,scalar:fe,pointBytes:ae}=S(H),Se=T(K,oe,O),Be=i.multiply(Se).toBytes(),st=T(K,Be,ae,O),Ke=c.create(Se+st*fe);if(!c.isValid(Ke))throw new Error("sign failed: invalid s");
let Ze=nh(Be,c.toBytes(Ke));return pt(Ze,C.signature,"result")}let $={zip215:$e(s,"zip215")};function P(O,H,F,K=$){xn(K);let oe=$e(K,"context"),fe=$e(K,"zip215"),ae=fe===void 0?!!$.zip215:fe,Se=C.signature;
O=Nn(pt(O,Se,"signature")),H=pt(H,void 0,"message"),F=Nn(pt(F,C.publicKey,"publicKey")),ae!==void 0&&yn(ae,"zip215"),w(Uint8Array.of(),oe===void 0?Uint8Array.of():pt(oe,void 0,"context"),!!o),o&&(H=o(
H));let Be=Se/2,st=O.subarray(0,Be),Ke=Bn(O.subarray(Be,Se)),Ze,Ge,at;try{Ze=n.fromBytes(F,ae),Ge=n.fromBytes(st,ae),at=i.multiplyUnsafe(Ke)}catch{return!1}if(!ae&&Ze.isSmallOrder())return!1;let Dt=T(
oe,st,F,H);return Ge.add(Ze.multiplyUnsafe(Dt)).subtract(at).clearCofactor().is0()}let G=a.BYTES,C={secretKey:G,publicKey:G,signature:2*G,seed:G};function te(O){return O=O===void 0?u(C.seed):O,pt(O,C.
seed,"seed")}function Q(O){return di(O)&&O.length===C.secretKey}function U(O,H){H!==void 0&&yn(H,"zip215");try{return!!n.fromBytes(O,H===void 0?$.zip215:H)}catch{return!1}}let V={getExtendedPublicKey:S,
randomSecretKey:te,isValidSecretKey:Q,isValidPublicKey:U,toMontgomery(O){if(h===void 0)throw new Error("Montgomery conversion is not supported for this curve");return h(n.fromBytes(O))},toMontgomerySecret(O){
if(d===void 0)throw new Error("Montgomery conversion is not supported for this curve");return d(O)}};return Object.freeze(C),Object.freeze(V),Object.freeze({keygen:mc(te,I),getPublicKey:I,sign:R,verify:P,
utils:V,Point:n,lengths:C})}var ks=BigInt(0),vn=BigInt(1),yc=BigInt(2);function Ym(n,e){return n+e-(e>>vn<<vn)}function ck(n){let e=BigInt(6)*n;return(t,r,s)=>{let o=r+s,a=((e+s-r)*t+r)%n;return{x_2:a,x_3:o-a}}}function lk(n){xn(n,{P:"bigint",type:"string",adjustScalarBytes:"function",powPminus2:"function"},{randomBytes:"function",scalarMultBase:"function"});let e=n;return Object.freeze({...e,P:e.P,type:e.type,
adjustScalarBytes:e.adjustScalarBytes,powPminus2:e.powPminus2,randomBytes:$e(e,"randomBytes"),scalarMultBase:$e(e,"scalarMultBase")})}function Jm(n){let e=lk(n),{P:t,type:r,adjustScalarBytes:s,powPminus2:o,
randomBytes:i}=e,a=e.scalarMultBase,c=r==="x25519";if(!c&&r!=="x448")throw new Error("invalid type");let l=i===void 0?pi:i,f=c?255:448,u=ck(t),h=c?32:56,d=BigInt(c?9:5),p=BigInt(c?121665:39081),m=c?yc**
BigInt(254):yc**BigInt(447),g=c?BigInt(8)*(yc**BigInt(251)-vn):BigInt(4)*(yc**BigInt(445)-vn),w=m+g+vn,y=O=>Ye(O,t),k=S(d);function S(O){return $r(y(O),h)}function I(O){let H=Nn(pt(O,h,"uCoordinate"));
return c&&(H[31]&=127),y(Bn(H))}function T(O){return Bn(s(Nn(pt(O,h,"scalar"))))}let R=new Set(c?[ks,vn,t-vn,BigInt("325606250916557431795983626356110631294008115727848805560023387167927233504"),BigInt(
"39382357235489614581723060781553021112529911719440698176882885853963445705823")]:[ks,vn,t-vn]);function $(O,H){let F=I(H);if(R.has(F))throw new Error("invalid private or public key received");let K=te(
F,T(O));if(K===ks)throw new Error("invalid private or public key received");return S(K)}function P(O){if(a===void 0)return $(O,k);let H=T(O);bs("scalar",H,m,w);let F=y(a(H));if(F===ks)throw new Error(
"invalid private or public key received");return S(F)}let G=P,C=$;function te(O,H){bs("u",O,ks,t),bs("scalar",H,m,w);let F=H,K=t+O,oe=vn,fe=ks,ae=O,Se=vn,Be=F^F>>vn;for(let Ze=BigInt(f-1);Ze>=ks;Ze--){
let Ge=Ym(t,Be>>Ze);({x_2:oe,x_3:ae}=u(Ge,oe,ae)),{x_2:fe,x_3:Se}=u(Ge,fe,Se);let at=oe+fe,Dt=y(at*at),gt=oe-fe,Hr=y(gt*gt),hs=Dt-Hr,Xs=ae+Se,Ys=ae-Se,Js=y(Ys*at),Zs=y(Xs*gt),Qs=Js+Zs,eo=Js-Zs;ae=y(Qs*
Qs),Se=y(K*y(eo*eo)),oe=y(Dt*Hr),fe=y(hs*(Dt+y(p*hs)))}let st=Ym(t,F);({x_2:oe,x_3:ae}=u(st,oe,ae)),{x_2:fe,x_3:Se}=u(st,fe,Se);let Ke=o(fe);return y(oe*Ke)}let Q={secretKey:h,publicKey:h,seed:h},U=O=>(O=
O===void 0?l(h):O,pt(O,Q.seed,"seed"),O),V={randomSecretKey:U};return Object.freeze(Q),Object.freeze(V),Object.freeze({keygen:mc(U,G),getSharedSecret:C,getPublicKey:G,scalarMult:$,scalarMultBase:P,utils:V,
GuBytes:k.slice(),lengths:Q})}var Zm=BigInt(0),hh=BigInt(1),Qm=BigInt(2),fk=BigInt(3),uk=BigInt(5),hk=BigInt(8),xc=BigInt("0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffed"),dk={p:xc,n:BigInt("0x10000000000000000\
00000000000000014def9dea2f79cd65812631a5cf5d3ed"),h:hk,a:BigInt("0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffec"),d:BigInt("0x52036cee2b6ffe738cc740797779e89800700a4d4141d8ab75eb4d\
ca135978a3"),Gx:BigInt("0x216936d3cd6e53fec0a4e231fdd6dc5c692cc7609525a7b2c9562d608f25d51a"),Gy:BigInt("0x6666666666666666666666666666666666666666666666666666666666666658")};function ng(n){let e=BigInt(
10),t=BigInt(20),r=BigInt(40),s=BigInt(80),o=xc,a=n*n%o*n%o,c=bn(a,Qm,o)*a%o,l=bn(c,hh,o)*n%o,f=bn(l,uk,o)*l%o,u=bn(f,e,o)*f%o,h=bn(u,t,o)*u%o,d=bn(h,r,o)*h%o,p=bn(d,s,o)*d%o,m=bn(p,s,o)*d%o,g=bn(m,e,
o)*f%o;return{pow_p_5_8:bn(g,Qm,o)*n%o,b2:a}}function dh(n){return n[0]&=248,n[31]&=127,n[31]|=64,n}var eg=BigInt("19681161376707505956807079304988542015446066515923890162744021073123829784752");function pk(n,e){
let t=xc,r=Ye(e*e*e,t),s=Ye(r*r*e,t),o=ng(n*s).pow_p_5_8,i=Ye(n*r*o,t),a=Ye(e*i*i,t),c=i,l=Ye(i*eg,t),f=a===n,u=a===Ye(-n,t),h=a===Ye(-n*eg,t);return f&&(i=c),(u||h)&&(i=l),Dm(i,t)&&(i=Ye(-i,t)),{isValid:f||
u,value:i}}var bi=zm(dk,{uvRatio:pk}),tg=bi.Fp;function mk(n){let{y:e}=n;return tg.toBytes(tg.div(hh+e,hh-e))}function gk(n){let e=bi.Fp.BYTES;return mn(n,e),dh(po(n.subarray(0,e))).slice(0,e)}function wk(n){return Xm(bi,po,Object.assign({adjustScalarBytes:dh,toMontgomery:mk,toMontgomerySecret:gk,zip215:!0},n))}var ur=wk({});var rg=(()=>{let n=xc,e=t=>{let{pow_p_5_8:r,b2:s}=ng(t);return Ye(bn(r,fk,n)*s,n)};return Jm({P:n,type:"x25519",powPminus2:e,adjustScalarBytes:dh,scalarMultBase:t=>{let r=Ye(t,bi.Fn.ORDER);if(r===Zm)return Zm;
let s=bi.BASE.multiply(r);return Ye((s.Z+s.Y)*e(Ye(s.Z-s.Y,n)),n)}})})();var sg=Object.freeze(["0100000000000000000000000000000000000000000000000000000000000000","c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a","0000000000000000000000000000000000000000000\
000000000000000000080","26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05","ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f","26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3\
c63339b13802886d53fc85","0000000000000000000000000000000000000000000000000000000000000000","c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac03fa"]);var{Point:og}=ur,{BASE:bc,Fn:ph}=og,yk=`ec${"ff".repeat(30)}7f`,xo=n=>ph.create(Bn(n));function mh(n){return bc.multiply(xo(Le(n))).add(og.fromHex(yk)).toHex()}function ig(n,e,t){let r=xo(Le(n));for(let s=bc.
multiply(r);;s=s.add(bc),r+=1n){let o={base:s.toHex(),recovery:e,namer:t},i=Ve($r(ph.create(r+xo(Le(b.binding(o)))),32));if(mh(i)[61]==="0")return{binding:o,scalar:i}}}function ag(n,e,t){for(let r=0;;r++){
let s=xo(po(At(n,Le(e),$r(r,4),t))),o=bc.multiply(s).toBytes(),i=xo(po(At(o,Le(e),t)));if(i%2n===0n)return At(o,$r(ph.create(s+i*xo(n)),32))}}var xk=$n("guildhall\0"),hr="bound:",bk=Le("302e020100300506032b657004220420");function cg(n){return`${n.slice(0,62)}${Number.parseInt(n.slice(62),16)&127}`.toLowerCase()}var vk=new Set([...sg,`ed${"f\
f".repeat(31)}`,`ee${"ff".repeat(31)}`].map(cg));function lg(n){return vk.has(cg(n))}function gh(n){return At(xk,Le(n))}function rn(n){return Ve(no(n))}var bt=class{#e;#t;#n;public;constructor(e=rn(32)){
if(this.#n=e.includes(hr),this.#e=mn(Le(e.replace(hr,"").trim()),32),this.#n){this.public=mh(Ve(this.#e));return}let t=At(bk,this.#e);this.#t=go?.createPrivateKey({key:t,format:"der",type:"pkcs8"});let r=this.#t?.
export({format:"jwk"}).x;this.public=Ve(r?Buffer.from(r,"base64url"):ur.getPublicKey(this.#e))}exportSeed(){return(this.#n?hr:"")+Ve(this.#e)}sign(e){let t=gh(e);return this.#n?Ve(ag(this.#e,this.public,
t)):Ve((this.#t&&go?.sign(null,t,this.#t))??ur.sign(t,this.#e))}signed(e,t){return{value:t,signature:this.sign(e(t))}}};function _t(n,e,t){if(lg(n))return!1;let[r,s,o]=[Le(n),gh(e),Le(t)];try{let i=()=>({
kty:"OKP",crv:"Ed25519",x:Buffer.from(r).toString("base64url")});return go?.verify(null,s,{key:i(),format:"jwk"},o)?!0:ur.verify(o,s,r,{zip215:!0})}catch{return!1}}async function vc(n){let e=new Map,t=async([
s,o,i])=>{let{subtle:a}=globalThis.crypto;e.has(s)||e.set(s,a.importKey("raw",Le(s),"Ed25519",!1,["verify"]));let c=await e.get(s);return!lg(s)&&a.verify("Ed25519",c,Le(i),gh(o))},r=await Promise.all(
n.map(s=>t(s).catch(()=>!1)));return n.every((s,o)=>r[o]||_t(...s))}function Bt(n,e,{value:t,signature:r}){return _t(n,e(t),r)}function kn(n=[]){if(n.some(Gn))throw new ft}function kk(n){let e=n.kind==="Set"?n.value:n;return e.kind==="Later"?e.value:null}function bo(n){let[e,t]=[n&&kk(n.content),n?.annex.extensions??[]];return e?
[e,...t]:t}function kc({verdicts:n,extensions:e=[]}){return[...e,...n.flatMap(t=>t.kind==="Later"?[t.value]:[])]}function fg(n){let e=n.kind==="Status"?n.value:n;return e.kind==="Later"?e.value:null}function Nt({
value:{verdicts:n}}){let e=n.findIndex(({kind:t})=>t!=="Later");return e<0?[]:n.slice(e)}function wh(n){let e=n.kind==="Amendment"?n.amendment.value.change:null;return e?.kind==="Later"?[e.value]:[]}var A={vaultNotes:1024,vaultHomes:16,noteBytes:512,frameBytes:48<<20,deadlineS:300,bodyBytes:61440,format1BodyBytes:32768,labelBytes:64,streamNameBytes:200,valueBytes:1024,keys:128,keysBytes:8192,purgeRanges:256,
missingRanges:2048,purgePositions:1024,slowS:86400,entries:256,offers:256,channels:1e3,pageOthers:64,namedUsers:1024,pagesWeight:2<<20,slots:4096,ownSlots:1024,records:1024,overruledBytes:16384,leftOrders:1024,
handedRecords:32,mandateHeads:4096,mandateStatements:64,mandateHomes:4,hints:8,addresses:8,addressBytes:255,pasteBytes:65536,firstStatusMs:150,statusPeriodMs:1e3,idleStatusPeriodMs:3e4,idleStatusRepeatMs:6e3};
function ot(n,e){return n.length<=e&&$n(n).length<=e}function vo(n,e=oo){let t=e===Vn?A.format1BodyBytes:A.bodyBytes;switch(n.kind){case"Message":return ot(n.content_type,A.labelBytes)&&n.body.length<=
t;case"Create":return ot(n.name,A.streamNameBytes)&&ot(n.profile.name,A.labelBytes);case"Join":return ot(n.profile.name,A.labelBytes);case"SetProfile":return ot(n.value.name,A.labelBytes);case"SetName":
return ot(n.value,A.labelBytes);case"Set":return Sk(n.value);case"Channel":return n.value.kind==="Archive"||ot(n.value.name,A.streamNameBytes);case"Purge":return n.ranges.length<=A.purgeRanges;case"Mi\
ssing":return n.ranges.length<=A.missingRanges;default:return!0}}function Sk(n){switch(n.kind){case"Name":return ot(n.value,A.streamNameBytes);case"Topic":return ot(n.value,A.valueBytes);case"Rule":return n.
value.kind!=="SlowS"||n.value.value<=A.slowS;case"Key":return ot(n.name,A.labelBytes)&&(n.value?.length??0)<=A.valueBytes;default:return!0}}function ug(n){let e=[...n].reduce((t,[r,s])=>t+$n(r).length+
s.length,0);return n.size<=A.keys&&e<=A.keysBytes}var Ec=2n**40n-1n;function he(n){return n&Ec}function sn(n){return Number(n>>40n)}function Ie(n,e){return(BigInt(n.loss)<<40n)+e}var Sc=n=>n-he(n),hg=n=>n.every((e,t)=>e>(n[t-1]??-1n)),Wr=class n{losses;base;static PLAIN=new n(
[],0n);constructor(e,t){this.losses=e,this.base=t}fits(e){return hg([...this.losses.map(Sc),this.base])&&hg([0n,...this.losses.map(he),e])}runs(){let e=[...this.losses,this.base+Ec];return e.map((t,r)=>({
start:Sc(t)+he(e[r-1]??0n),end:t}))}position(e){return e>Ec?BigInt(e):Sc(this.losses.find(t=>e<he(t))??this.base)+e}index(e){let t=this.runs().find(({end:r})=>e<r);return t?he(e>t.start?e:t.start):BigInt(
e)}has(e){return this.runs().some(({start:t,end:r})=>t<=e&&e<r)}survivors({start:e,end:t}){return this.runs().map(r=>({start:r.start>e?r.start:e,end:r.end<t?r.end:t})).filter(r=>r.start<r.end)}renumbered(e){
return this.position(this.index(e))}keptBefore(e){return this.survivors({start:0n,end:e}).at(-1)?.end??0n}lostSince(e,t){let r=this.losses.map(i=>({start:i,end:this.position(he(i))}));if(e===t&&Sc(t)<=
this.base)return r.filter(i=>i.end>e);let[s,o]=[r.at(-1)?.end??0n,t|Ec];return[{start:this.keptBefore(e),end:s>o?s:o}]}parting(e){return[0n,...this.losses,...e.losses].map(he).sort((r,s)=>Number(r-s)).
find(r=>this.position(r)!==e.position(r))??null}};function Ac(n){if(n.kind==="Create")return[n.name,n.profile.name];if(n.kind==="Join")return[n.profile.name];if(n.kind==="SetProfile")return[n.value.name];if(n.kind==="SetName")return[n.value];if(n.kind===
"Channel")return n.value.kind==="Archive"?[]:[n.value.name];let e=n.kind==="Set"?n.value:null;return e?.kind==="Name"||e?.kind==="Topic"?[e.value]:[]}function Ek(n,[e="",t=""]){if(n.kind==="Create")return{
...n,name:e,profile:{...n.profile,name:t}};if(n.kind==="Join")return{...n,profile:{...n.profile,name:e}};if(n.kind==="SetProfile")return{...n,value:{...n.value,name:e}};if(n.kind==="SetName")return{...n,
value:e};if(n.kind==="Channel"&&n.value.kind!=="Archive")return{...n,value:{...n.value,name:e}};let r=n.kind==="Set"?n.value:null;return r?.kind==="Name"||r?.kind==="Topic"?{kind:"Set",value:{...r,value:e}}:
n}function dg(n){return Ac(n).map(e=>e?{kind:"Salt",value:rn(16)}:null)}var yh=n=>n?.kind==="Hash";function dr({annex:n}){return n.covers.some(yh)}function pg({content:n,version:e}){return n.kind==="S\
et"&&n.value.kind==="Key"||e<lt&&Ac(n).some(Boolean)}function mg(n){let[{covers:e},t]=[n.annex,dr(n)],r=n.version>=lt?Ac(n.content):[],s=(o,i)=>r[i]===""===(!o||t)&&(!o||yh(o)===t);return r.length===e.
length&&e.every(s)}function gg(n,e){return e.kind==="Salt"?["",{kind:"Hash",value:b.text([e.value,n])}]:[n,e]}function wg(n){if(!n.annex.covers.some(Boolean))return n;let[e,t]=[Ac(n.content),[...n.annex.
covers]];return e.forEach((r,s)=>{t[s]&&([e[s],t[s]]=gg(r,t[s]))}),{...n,content:Ek(n.content,e),annex:{...n.annex,covers:t}}}function Oc(n,e){if(!e)return[n,null];let[t,r]=gg(n,e.cover);return[t,{...e,
cover:r}]}function Ss(n){let{role:e,joined:t,joined_at:r,floor:s,profile:o,demoted:i,naming:a,keys:c,extensions:l}=n,[f,u]=Oc(o.name,a),h={role:e,joined:t,joined_at:r,floor:s,profile:{name:f,home:o.home},
demoted:i,naming:u,keys:c};return l?{...h,extensions:l}:h}function yg(n){let[e,t]=Oc(n.name,n.naming);return{...n,name:e,naming:t}}function Mc(n){let[e,t]=Oc(n.name,n.namings[0]),[r,s]=Oc(n.topic,n.namings[1]);
return b.settings({...n,name:e,topic:r,namings:[t,s]})}function Gr(...n){return!n.some(e=>yh(e?.cover))}function xh(n){return n.kind==="Retract"?[he(n.position)]:(n.kind==="Purge"||n.kind==="Missing"?
n.ranges:[]).filter(({start:t,end:r})=>r===t+1n).map(({start:t})=>he(t))}function vi(n,e){return xh(n).includes(e)}function zt(n,e,t){let r=t.content.kind==="Create"&&e!==n;return b.entry({group:n,stream:r?ue:e,...wg(t)})}function pr(n,e){let t=b.circle(zt(n,ue,e));return e.version<lt||e.content.kind!=="Create"?t:
kh(t,e.content.history)}function bg(n,e){let t=e.content.kind==="Channel"?e.content.value:null;return t?.kind!=="Create"?t?.channel??null:Pp(b.circle(zt(n,n,e)),t.history)}function vg(n,{stream:e,entry:t}){
return b.signedEntry([zt(n,e,t),t.signature])}function Rt(n){return b.author([n.author,b.salt(n.salt)])}var ki=2**32-1;function on({kind:n}){return["Join","Accept","Leave","SetProfile","SetName","SetH\
ome"].includes(n)}function Ok(n){return on(n)?+(n.kind!=="Join"&&n.kind!=="Accept"):null}function an(n){return n.kind==="Set"&&n.value.kind==="History"&&n.value.value==="SinceJoin"}function Rc(n){return rn(
8)+Ve(se(j,n))}function kg({version:n,content:e,salt:t}){return n>=lt&&an(e)?Te(j,Le(t.slice(16))):0n}function ko(n,e,t,r,s,o={...ci,turn:Ok(r)},i=rn(16)){let a={version:oo,author:n.public,salt:i,deadline:s,
content:r,annex:{...o,covers:dg(r)}};return{stream:t,entry:{...a,signature:n.sign(zt(e,t,a))}}}function Xn({kind:n}){return n==="Message"||n==="Seal"?n:["Retract","Purge","Expire","Missing"].includes(
n)?"Purge":"State"}function Si({kind:n}){return["Removal","Expire","Seal","HandoffAborted","Upgrade","Close","Home","Loss","Certify","CertifyAtHome","Rehome","Standby","Missing","BeginChannel"].includes(
n)}function Sg({kind:n}){return n==="Create"||n==="Join"||n==="SetProfile"||n==="SetHome"}function vh(n){return n.kind==="SetProfile"?n.value.home:n.kind==="SetHome"?n.value:n.kind==="Create"||n.kind===
"Join"?n.profile.home:null}function Cc(n){return n.content.kind==="Close"?n.content.value.user:Yn(n)}function Yn({author:n,content:e}){return e.kind==="Leave"?n:e.kind==="Kick"||e.kind==="Ban"||e.kind===
"Removal"?e.user:null}function Ak(n){let{version:e,content:t,annex:r}=n,{kind:s}=t;return e<io&&bo(n).length>0?!1:s==="Channel"||s==="BeginChannel"?e>=io:r.turn===null&&e>=lt&&on(t)||e<lt&&["Home","Se\
tName","SetHome","Loss","Certify","CertifyAtHome","PauseInvite","RateInvite","Standby","Missing"].includes(s)||e<=lt&&s==="Rehome"||e<lt&&s==="Set"&&t.value.kind==="Rule"?!1:!(e===Vn?["Upgrade","Offer",
"Accept","Decline","Close"]:["Add"]).includes(s)}function Mk({version:n,content:e,annex:{signer:t}}){return t.kind==="First"?!0:n<lt||Si(e)?!1:t.kind==="Certified"?t.value.number>0:e.kind==="Create"||
e.kind==="Join"}function xg(n){return n.length>0&&n.every(({start:e,end:t},r)=>e<t&&e>=(n[r-1]?.end??0n))}function Eg(n,e,t){let{content:r,deadline:s}=e;if(!Ak(e)||!mg(e)||!Mk(e)||!vo(r,e.version)||s<
t.time||s>t.time+A.deadlineS)return!1;if(r.kind==="BeginChannel")return t.position===0n&&to(t.stream)===r.value;if(r.kind==="Channel")return t.stream===n;if(ne(t.stream)&&!Up(r))return!1;if(r.kind==="\
Purge"||r.kind==="Missing"){let o=r.ranges.map(({start:i,end:a})=>({start:he(i),end:he(a)}));return xg(r.ranges)&&xg(o)}return r.kind==="Create"?t.position===0n&&(t.stream===n||t.stream===pr(n,e)):r.kind!==
"Add"||t.stream!==n}var bh="676833";function kh(n,e){return`${n.slice(0,-8)}${bh}${e==="Full"?"01":"00"}`}function Lc(n){return n.endsWith(`${bh}00`)?"SinceJoin":n.endsWith(`${bh}01`)?"Full":null}function Og(n,e,t){
let r=s=>BigInt(`0x${s.slice(0,16)}`);return n.slice(0,16)+(r(b.mapPath(e))^r(t)).toString(16).padStart(16,"0")}var Ag="/v1/client",Tc=class extends Error{},So=class extends Error{constructor(){super("the server has too many callers")}};function Rk(n){let{value:e,additions:t}=$p(wm,n),r=t.get(ic);try{return r?{
...e,staples:Te(Em,r)}:e}catch{return e}}async function*Mg(n,e){let t=[],r=0,s=null;for await(let o of n){if(e?.(o.length),t.push(o),r+=o.length,r<(s??4))continue;let i=new gn(Ck(t,r));for(;i.left>=(s??
4);)if(s===null)s=i.number(4),x(s<=A.frameBytes,"Malformed");else{let a=Rk(i.take(s)),c=fg(a);if(!c)yield a;else if(Gn(c))throw new ft(!1);s=null}r=i.left,t=[i.take(r)]}if(s!==null||r>0)throw new Error(
"the response ended inside a frame")}function Ck(n,e){let t=new Uint8Array(e),r=0;for(let s of n)t.set(s,r),r+=s.length;return t}var re=class extends AggregateError{name="Unreachable";constructor(e){super(e,`no server gave a true answer: ${e.map(t=>t.message).join("; ")||"no address to call"}`)}},tt=class extends Error{wasHeard;constructor(e,t,r=!0){
super(`${e}: ${t instanceof Error?t.message:t}`,{cause:t}),this.wasHeard=r}},Jn=class extends Error{constructor(){super("its chain is older than the one asked for")}},Lk={ReadOnly:"only moderators can\
 post here",SlowMode:"slow mode is on here, so wait before you post again",NoCircles:"only moderators can make circles in this group",Guarded:"only the owner can set the retention, purge over 1,024 po\
sitions at once, purge over 1,024 a day that are older than 7 days, or remove the owner of a circle that you are in",InvitePaused:"the invite is paused; try again later, or ask a moderator",InviteBusy:"\
the invite has admitted all that it may for now; try again in a minute",NeedsPhrase:"this takes the owner's recovery phrase; restore this device from the phrase, and give it",Later:"the group's author\
ity refused, for a reason that this program does not know; upgrade it to see that",Archived:"the channel is archived",Inherited:"a moderator removed this circle's owner, so for 30 days nobody can set \
its retention, purge over 1,024 positions at once, or purge what is older than 7 days",Locked:"the group is locked down, so only its moderators can post, invite or add anything",GroupClosed:"the group\
's owner has closed it; members can still read it, retract what they wrote, and leave"},q=class extends Error{refusal;name="Refused";constructor(e){super(Lk[e]??`the group's authority refused: ${e}`),
this.refusal=e}},Sn=class extends Error{name="NotMember";constructor(){super("you are not a member of this group; to come in, you need an invite to it")}},cn=class extends Error{name="LostRemovals";constructor(){
super("a declared loss has undone a ban, kick or revocation of yours; repeat or dismiss your lost commits first")}};function On(n,e){if(e==="NotMember")return new Sn;let t=new q(e);return e==="Deadlin\
ePassed"||e==="Unsettled"?new jt([n],t):t}var _e=class extends Error{problem;name="Declined";constructor(e){super(`the server declined: ${e.kind}${e.kind==="BadRequest"?` ${JSON.stringify(e.value.slice(
0,200))}`:""}`),this.problem=e}},Tk={Group:"blocked this group, which its owner can hand to another server",DeletedGroup:"deleted this group",User:"blocked your key",Key:"heard that your key is replac\
ed; restore it from your phrase, or replace it if you never have"},Ht=class extends _e{block;name="Blocked";constructor(e){super({kind:"Blocked",value:e}),this.block=e;let t=e.reason&&`, and says ${JSON.
stringify(e.reason.slice(0,200))}`;this.message=`the server's operator has ${Tk[e.what]}${t}`}};function Ik(n){switch(n.kind){case"Bytes":return`you have written all that you may in this group, and ha\
ve room in ${n.retry_after_s} s`;case"Length":return`you may write at most ${n.bytes_max} bytes at once in this group`;case"Circles":return`you own as many circles as you may in this group, which is ${n.
most}`;case"Registrations":return`your address has registered too often, and may again in ${n.retry_after_s} s`}}var vt=class extends _e{quota;name="OverQuota";constructor(e){super({kind:"OverQuota",value:e}),
this.quota=e,this.message=Ik(e)}},En=class extends Error{version;name="Incompatible";constructor(e){super(`the server speaks wire version ${e}, and this program version ${oi}; `+(e<oi?"its operator mu\
st upgrade it":"upgrade this program, or reload this page")),this.version=e}},_k=/^format version (\d{1,3}) is not supported; this release speaks version (?!\1\b)(\d{1,3})(;|$)/;function Oo(n){if(n.kind===
"Blocked")return new Ht(n.value);if(n.kind==="OverQuota")return new vt(n.value);let e=n.kind==="BadRequest"&&_k.exec(n.value)?.[2];return e?new En(Number(e)):new _e(n)}var Xt=class extends Error{name="\
Full";constructor(){super("the server is full; ask its operator for more room")}},Yt=class extends Error{name="Stopped";constructor(){super("the group is stopped: its authority was restored from a bac\
kup or lost two disks, or its chain has a rival branch, so trying again will not help until it is reopened or settled; ask its operator or its owner")}},jt=class extends Error{entries;name="OutcomeUnk\
nown";constructor(e,t){super("the write may or may not have been saved",{cause:t}),this.entries=e}},mr=class extends Error{name="PartlyDone";constructor(e){super(`only a part was done: ${e.message}`,{
cause:e})}},ze=class extends Error{evidence;name="Forked";constructor(e){super("the group has been shown with two different histories; tell its owner"),this.evidence=e}},gr=class extends Error{evidence;name="\
OtherBranch";constructor(e){let t=e?"an authority signed two branches of the group's chain":"the group's chain has two branches";super(`${t}, and the server is on the other; ask for a new link`),this.
evidence=e}},Eo=class extends Error{name="Withheld";constructor(){super("the server held back commits that the group's authority had signed")}};function Ft(n){return n.map(({cause:e})=>e)}function it(n,e){
return n instanceof _e&&n.problem.kind===e}function Ic(n){let[e]=Ft(n),t=r=>[De,Eo,gr].some(s=>r instanceof s)||r instanceof q&&r.refusal==="WrongHome";return Ft(n).some(t)?"Lied":e instanceof _e&&e.problem.
kind==="Busy"?{Busy:e.problem.retry_after_ms}:Ft(n).some(r=>r instanceof So)?"Crowded":e instanceof Jn||it(e,"UnknownGroup")?"Behind":Ft(n).some(r=>r instanceof ft)||e instanceof En||e instanceof _e&&
!it(e,"Unavailable")?"Declined":n.some(r=>r instanceof tt&&r.wasHeard)?"Unavailable":"Unreachable"}function Es(n,e=[]){if(Ft(e).some(r=>it(r,"Stopped")))return new Yt;if(Ft(e).some(r=>it(r,"Full")))return new Xt;
let t=Ft(e).find(r=>r instanceof Ht||r instanceof vt);return Ft(e).some(r=>r instanceof ft)||Ft(n).some(Sh)?new ft:t??Eh(n)??new re(n)}function Sh(n){return n instanceof ft&&n.isCertain}function Eh(n){
let e=Ft(n).filter(t=>!it(t,"UnknownGroup"));return e.every(t=>t instanceof En)?e.at(-1):void 0}async function Oh(n,e,t){let r=await n.sign(n.id,{kind:"Channel",value:{kind:"Create",name:e,history:t}}),[s]=await n.submit([r]);if(typeof s=="string")throw On(r,s);return bg(n.id,r.entry)}function Ah(n,e,t){
return n.write(n.id,{kind:"Channel",value:{kind:"Rename",channel:e,name:t}})}function Mh(n,e,t=!0){return n.write(n.id,{kind:"Channel",value:{kind:"Archive",channel:e,is_archived:t}})}async function Ei(n){
let e=[];for await(let t of n.list(n.id,"Channels"))x(e.push(t)<=A.channels,"Rows");return new Map(e.sort(([,t],[,r])=>Number(t.created-r.created)))}function _c(n){return n instanceof Uint8Array||ArrayBuffer.isView(n)&&n.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in n&&n.BYTES_PER_ELEMENT===1}var Bc=n=>n?`"${n}" `:"";function Rh(n,e=""){if(typeof n!=
"boolean")throw new TypeError(Bc(e)+"expected boolean, got type="+typeof n);return n}function Nc(n,e=""){if(typeof n!="number")throw new TypeError(Bc(e)+"expected number, got "+typeof n);if(!Number.isSafeInteger(
n)||n<0)throw new RangeError(Bc(e)+"expected integer >= 0, got "+n);return n}function Ct(n,e,t=""){if(_c(n)&&(e===void 0||n.length===e))return n;e!==void 0&&Nc(e,"length");let r=_c(n),s=e!==void 0?` o\
f length ${e}`:"",o=r?`length=${n.length}`:`type=${typeof n}`,i=Bc(t)+"expected Uint8Array"+s+", got "+o;throw r?new RangeError(i):new TypeError(i)}function Oi(n){return new Uint32Array(n.buffer,n.byteOffset,Math.floor(n.byteLength/4))}function Ai(...n){for(let e=0;e<n.length;e++)n[e].fill(0)}var Zn=new Uint8Array(new Uint32Array([287454020]).buffer)[0]===68;function kt(n){return n<<24&4278190080|n<<8&16711680|n>>>8&65280|n>>>24&255}function Bk(n){for(let e=0;e<n.length;e++)n[e]=kt(n[e]);return n}var Mi=Zn?n=>n:Bk;function Vr(n,e){return!n.byteLength||!e.byteLength?!1:n.buffer===e.buffer&&n.byteOffset<e.byteOffset+e.byteLength&&e.byteOffset<n.byteOffset+n.byteLength}function Hc(n,e){if(n=Ct(n),e=Ct(e),n.length!==e.length)return!1;let t=0;for(let r=0;r<n.length;r++)t|=n[r]^e[r];return t===0}function Ri(n,e,t=0){for(let r=t;r<n.length;r++)if(_c(n[r]))throw new TypeError(e?"AAD expected as a single argument":"AAD not supported")}function Nk(n){if(!n)return!0;let e=new Error("cannot encrypt\
() twice with same key + nonce");throw Object.defineProperty(e,"code",{value:"ERR_CIPHER_ENCRYPT_TWICE"}),e}var Pc=(n,e)=>{function t(r,...s){if(Ct(r,void 0,"key"),n.nonceLength!==void 0){let u=s[0];Ct(
u,n.varSizeNonce?void 0:n.nonceLength,"nonce"),s[0]=Th(u)}let o=n.tagLength,i=n.nonceLength!==void 0?1:0;n.withAAD||Ri(s,!1,i),n.withAAD&&s[i]!==void 0&&Ct(s[i],void 0,"AAD");let a=e(r,...s),c=(u,h)=>{
if(h!==void 0){if(u!==2)throw new TypeError("cipher output not supported");Ct(h,void 0,"output")}},l=!1;return{encrypt(u,h){return l=Nk(l),Ct(u,void 0,"data"),c(a.encrypt.length,h),a.encrypt(u,h)},decrypt(u,h){
if(Ct(u,void 0,"data"),o&&u.length<o)throw new Error('"ciphertext" expected length >= tagLength='+o);return c(a.decrypt.length,h),a.decrypt(u,h)}}}return Object.assign(t,n),t};function Ch(n,e,t=!0){if(Nc(
n,"expectedLength"),Rh(t,"onlyAligned"),e===void 0)return new Uint8Array(n);if(Ct(e,n,"output"),t&&!Lh(e))throw new Error("invalid output, must be aligned");return e}function Lh(n){return n.byteOffset%4===0}function Th(n){Ct(n);let e=new Uint8Array(n.length);return e.set(n),e}var Uc=16,Hk=512,Pk=(()=>{let n=new Int32Array(256);for(let e=0;e<256;e++){let t=0;for(let r=0;r<8;r++)e&1<<r&&(t^=3774873600>>>7-r);n[e]=t}return n})(),ge=new Int32Array(1024),we=new Int32Array(1024),
ye=new Int32Array(1024),xe=new Int32Array(1024),be=new Int32Array(4),ln=new Uint8Array(Uc),zr=(n,e)=>n[e]<<24|n[e+1]<<16|n[e+2]<<8|n[e+3],Xr=(n,e)=>n[e+3]<<24|n[e+2]<<16|n[e+1]<<8|n[e];function Uk(n,e,t,r,s,o,i,a,c,l){let f=1<<o;for(let u=0;u<s;u++){let h=u*f;n[h]=0,e[h]=0,t[h]=0,r[h]=0;for(let d=f>>>1;d>=1;d>>>=1){let p=h+d;n[p]=i,e[p]=a,t[p]=c,r[p]=l;let m=-(l&1);l=l>>>1|c<<31,c=c>>>
1|a<<31,a=a>>>1|i<<31,i=i>>>1^3774873600&m}for(let d=2;d<f;d<<=1){let p=h+d,m=n[p],g=e[p],w=t[p],y=r[p];for(let k=1;k<d;k++){let S=h+k,I=p+k;n[I]=m^n[S],e[I]=g^e[S],t[I]=w^t[S],r[I]=y^r[S]}}}}function Ci(n,e,t,r,s,o,i,a,c){
let l=0,f=0,u=0,h=0;for(let d=3;d>=0;d--){let p=d===3?c:d===2?a:d===1?i:o;if(s){if(d<3){let k=h;h=u,u=f,f=l^k<<31^k<<30^k<<25,l=k^k>>>1^k>>>2^k>>>7}let m=p>>>24,g=(p>>>16&255)+256,w=(p>>>8&255)+512,y=(p&
255)+768;l^=n[m]^n[g]^n[w]^n[y],f^=e[m]^e[g]^e[w]^e[y],u^=t[m]^t[g]^t[w]^t[y],h^=r[m]^r[g]^r[w]^r[y]}else for(let m=0;m<4;m++){let g=Pk[h&255];h=h>>>8|u<<24,u=u>>>8|f<<24,f=f>>>8|l<<24,l=l>>>8^g;let w=p>>>
4&15,y=(p&15)+16;l^=n[w]^n[y],f^=e[w]^e[y],u^=t[w]^t[y],h^=r[w]^r[y],p>>>=8}}be[0]=l,be[1]=f,be[2]=u,be[3]=h}function Rg(n,e,t){let r=be[0],s=be[1],o=be[2],i=be[3];if(t)for(let a=0;a<e;a+=16){let c=i>>>
24^n[a+3],l=((i>>>16^n[a+2])&255)+256,f=((i>>>8^n[a+1])&255)+512,u=((i^n[a])&255)+768,h=ge[c]^ge[l]^ge[f]^ge[u],d=we[c]^we[l]^we[f]^we[u],p=ye[c]^ye[l]^ye[f]^ye[u],m=xe[c]^xe[l]^xe[f]^xe[u],g=m;m=p,p=
d,d=h^g<<31^g<<30^g<<25,h=g^g>>>1^g>>>2^g>>>7,c=o>>>24^n[a+7],l=((o>>>16^n[a+6])&255)+256,f=((o>>>8^n[a+5])&255)+512,u=((o^n[a+4])&255)+768,h^=ge[c]^ge[l]^ge[f]^ge[u],d^=we[c]^we[l]^we[f]^we[u],p^=ye[c]^
ye[l]^ye[f]^ye[u],m^=xe[c]^xe[l]^xe[f]^xe[u],g=m,m=p,p=d,d=h^g<<31^g<<30^g<<25,h=g^g>>>1^g>>>2^g>>>7,c=s>>>24^n[a+11],l=((s>>>16^n[a+10])&255)+256,f=((s>>>8^n[a+9])&255)+512,u=((s^n[a+8])&255)+768,h^=
ge[c]^ge[l]^ge[f]^ge[u],d^=we[c]^we[l]^we[f]^we[u],p^=ye[c]^ye[l]^ye[f]^ye[u],m^=xe[c]^xe[l]^xe[f]^xe[u],g=m,m=p,p=d,d=h^g<<31^g<<30^g<<25,h=g^g>>>1^g>>>2^g>>>7,c=r>>>24^n[a+15],l=((r>>>16^n[a+14])&255)+
256,f=((r>>>8^n[a+13])&255)+512,u=((r^n[a+12])&255)+768,r=h^ge[c]^ge[l]^ge[f]^ge[u],s=d^we[c]^we[l]^we[f]^we[u],o=p^ye[c]^ye[l]^ye[f]^ye[u],i=m^xe[c]^xe[l]^xe[f]^xe[u]}else for(let a=0;a<e;a+=16){let c=i>>>
24^n[a+12],l=((i>>>16^n[a+13])&255)+256,f=((i>>>8^n[a+14])&255)+512,u=((i^n[a+15])&255)+768,h=ge[c]^ge[l]^ge[f]^ge[u],d=we[c]^we[l]^we[f]^we[u],p=ye[c]^ye[l]^ye[f]^ye[u],m=xe[c]^xe[l]^xe[f]^xe[u],g=m;
m=p,p=d,d=h^g<<31^g<<30^g<<25,h=g^g>>>1^g>>>2^g>>>7,c=o>>>24^n[a+8],l=((o>>>16^n[a+9])&255)+256,f=((o>>>8^n[a+10])&255)+512,u=((o^n[a+11])&255)+768,h^=ge[c]^ge[l]^ge[f]^ge[u],d^=we[c]^we[l]^we[f]^we[u],
p^=ye[c]^ye[l]^ye[f]^ye[u],m^=xe[c]^xe[l]^xe[f]^xe[u],g=m,m=p,p=d,d=h^g<<31^g<<30^g<<25,h=g^g>>>1^g>>>2^g>>>7,c=s>>>24^n[a+4],l=((s>>>16^n[a+5])&255)+256,f=((s>>>8^n[a+6])&255)+512,u=((s^n[a+7])&255)+
768,h^=ge[c]^ge[l]^ge[f]^ge[u],d^=we[c]^we[l]^we[f]^we[u],p^=ye[c]^ye[l]^ye[f]^ye[u],m^=xe[c]^xe[l]^xe[f]^xe[u],g=m,m=p,p=d,d=h^g<<31^g<<30^g<<25,h=g^g>>>1^g>>>2^g>>>7,c=r>>>24^n[a],l=((r>>>16^n[a+1])&
255)+256,f=((r>>>8^n[a+2])&255)+512,u=((r^n[a+3])&255)+768,r=h^ge[c]^ge[l]^ge[f]^ge[u],s=d^we[c]^we[l]^we[f]^we[u],o=p^ye[c]^ye[l]^ye[f]^ye[u],i=m^xe[c]^xe[l]^xe[f]^xe[u]}be[0]=r,be[1]=s,be[2]=o,be[3]=
i}function Cg(n,e,t,r,s){be[0]=0,be[1]=0,be[2]=0,be[3]=0;let o=s>Hk;return Uk(ge,we,ye,xe,o?4:2,o?8:4,n,e,t,r),o?1024:32}function Ih(n,e,t){let r=e.length,s=r-r%Uc;if(s>0)if(n===1024)Rg(e,s,t);else for(let o=0;o<s;o+=Uc)t?Ci(ge,we,ye,xe,!1,be[0]^Xr(e,o+12),be[1]^Xr(e,o+8),be[2]^Xr(e,o+4),be[3]^Xr(e,o)):Ci(ge,we,ye,xe,!1,
be[0]^zr(e,o),be[1]^zr(e,o+4),be[2]^zr(e,o+8),be[3]^zr(e,o+12));if(s<r){ln.fill(0),ln.set(e.subarray(s));try{n===1024?Rg(ln,Uc,t):t?Ci(ge,we,ye,xe,!1,be[0]^Xr(ln,12),be[1]^Xr(ln,8),be[2]^Xr(ln,4),be[3]^
Xr(ln,0)):Ci(ge,we,ye,xe,!1,be[0]^zr(ln,0),be[1]^zr(ln,4),be[2]^zr(ln,8),be[3]^zr(ln,12))}finally{ln.fill(0)}}}function _h(n,e,t,r,s){Ci(ge,we,ye,xe,n===1024,be[0]^e,be[1]^t,be[2]^r,be[3]^s)}function Lg(){
return be}function Tg(n){be.fill(0),ln.fill(0),ge.fill(0,0,n),we.fill(0,0,n),ye.fill(0,0,n),xe.fill(0,0,n)}var Bh=16;var jk=283;function Ug(n){if(![16,24,32].includes(n.length))throw new Error('"aes key" expected Uint8Array of length 16/24/32, got length='+n.length)}function Nh(n){return n<<1^jk&-(n>>7)}function Ig(n,e){
let t=0;for(;e>0;e>>=1)t^=n&-(e&1),n=Nh(n);return t}var ve=(()=>{let n=new Uint8Array(256);for(let t=0,r=1;t<256;t++,r^=Nh(r))n[t]=r;let e=new Uint8Array(256);e[0]=99;for(let t=0;t<255;t++){let r=n[255-t];r|=r<<8,e[n[t]]=(r^r>>4^r>>5^r>>6^r>>7^99)&255}
return Ai(n),e})();var qk=n=>n<<24|n>>>8,Kk=n=>n<<8|n>>>24,Fc=n=>{let e=new Int32Array(256);for(let t=0;t<256;t++){let r=ve[t],s=Ig(r,3)<<24|r<<16|r<<8|Ig(r,2);for(let o=0;o<n;o++)s=Kk(s);e[t]=s}return e},z=Fc(0),Y=Fc(1),
J=Fc(2),X=Fc(3);var $k=(()=>{let n=new Uint8Array(16);for(let e=0,t=1;e<16;e++,t=Nh(t))n[e]=t;return n})(),D=new Int32Array(60),le=new Int32Array(4),Li=new Int32Array(1024),Ao=new Uint8Array(Bh),Mo=new Uint8Array(Bh),
wr=(n,e)=>n[e]|n[e+1]<<8|n[e+2]<<16|n[e+3]<<24,qt=(n,e,t)=>{n[e]=t,n[e+1]=t>>>8,n[e+2]=t>>>16,n[e+3]=t>>>24},_g=n=>ve[n&255]|ve[n>>>8&255]<<8|ve[n>>>16&255]<<16|ve[n>>>24]<<24;function Bg(n,e){Ct(n,void 0,
"aes key"),Ug(n);let t=n.length,r=t>>>2,s=t+28;for(let o=0,i=0;o<r;o++,i+=4)e[o]=wr(n,i);for(let o=r;o<s;o++){let i=e[o-1];o%r===0?i=_g(qk(i))^$k[o/r-1]:r>6&&(o&7)===4&&(i=_g(i)),e[o]=e[o-r]^i}return s}function Ro(n,e,t,r,s){let o=s-4;n^=D[0],e^=D[1],t^=D[2],r^=D[3];let i=0,a=0,c=0,l=0;for(let f=4;f<o-4;f+=8)i=z[n&255]^Y[e>>>8&255]^J[t>>>16&255]^X[r>>>24]^D[f],a=z[e&255]^Y[t>>>8&255]^J[r>>>16&255]^X[n>>>
24]^D[f+1],c=z[t&255]^Y[r>>>8&255]^J[n>>>16&255]^X[e>>>24]^D[f+2],l=z[r&255]^Y[n>>>8&255]^J[e>>>16&255]^X[t>>>24]^D[f+3],n=z[i&255]^Y[a>>>8&255]^J[c>>>16&255]^X[l>>>24]^D[f+4],e=z[a&255]^Y[c>>>8&255]^
J[l>>>16&255]^X[i>>>24]^D[f+5],t=z[c&255]^Y[l>>>8&255]^J[i>>>16&255]^X[a>>>24]^D[f+6],r=z[l&255]^Y[i>>>8&255]^J[a>>>16&255]^X[c>>>24]^D[f+7];i=z[n&255]^Y[e>>>8&255]^J[t>>>16&255]^X[r>>>24]^D[o-4],a=z[e&
255]^Y[t>>>8&255]^J[r>>>16&255]^X[n>>>24]^D[o-3],c=z[t&255]^Y[r>>>8&255]^J[n>>>16&255]^X[e>>>24]^D[o-2],l=z[r&255]^Y[n>>>8&255]^J[e>>>16&255]^X[t>>>24]^D[o-1],le[0]=(ve[i&255]|ve[a>>>8&255]<<8|ve[c>>>
16&255]<<16|ve[l>>>24]<<24)^D[o],le[1]=(ve[a&255]|ve[c>>>8&255]<<8|ve[l>>>16&255]<<16|ve[i>>>24]<<24)^D[o+1],le[2]=(ve[c&255]|ve[l>>>8&255]<<8|ve[i>>>16&255]<<16|ve[a>>>24]<<24)^D[o+2],le[3]=(ve[l&255]|
ve[i>>>8&255]<<8|ve[a>>>16&255]<<16|ve[c>>>24]<<24)^D[o+3]}function Wk(n,e,t,r,s,o,i,a,c,l,f,u,h){let d=D[h],p=D[h+1],m=D[h+2],g=D[h+3],w=D[h+4],y=D[h+5],k=D[h+6],S=D[h+7],I=D[h+8],T=D[h+9],R=D[h+10],$=D[h+11],P=D[h+12],G=D[h+13],C=D[h+14],te=D[h+15],Q=D[h+16],
U=D[h+17],V=D[h+18],O=D[h+19],H=D[h+20],F=D[h+21],K=D[h+22],oe=D[h+23],fe=D[h+24],ae=D[h+25],Se=D[h+26],Be=D[h+27],st=D[h+28],Ke=D[h+29],Ze=D[h+30],Ge=D[h+31],at=D[12],Dt=D[13],gt=D[14],Hr=D[15],hs=D[16],
Xs=D[17],Ys=D[18],Js=D[19],Zs=D[20],Qs=D[21],eo=D[22],wu=D[23],yu=D[24],Aa=D[25],Ma=D[26],Ra=D[27];for(;f<u;f+=4,o++){let ds=n^(a?z[o^i]:X[o^i]),Me=e^z[ds&255],Re=t^X[ds>>>24],Fe=r^J[ds>>>16&255],je=s^
Y[ds>>>8&255],Ne=0,He=0,Pe=0,Ue=0;h>12&&(Ne=z[Me&255]^Y[Re>>>8&255]^J[Fe>>>16&255]^X[je>>>24]^at,He=z[Re&255]^Y[Fe>>>8&255]^J[je>>>16&255]^X[Me>>>24]^Dt,Pe=z[Fe&255]^Y[je>>>8&255]^J[Me>>>16&255]^X[Re>>>
24]^gt,Ue=z[je&255]^Y[Me>>>8&255]^J[Re>>>16&255]^X[Fe>>>24]^Hr,Me=z[Ne&255]^Y[He>>>8&255]^J[Pe>>>16&255]^X[Ue>>>24]^hs,Re=z[He&255]^Y[Pe>>>8&255]^J[Ue>>>16&255]^X[Ne>>>24]^Xs,Fe=z[Pe&255]^Y[Ue>>>8&255]^
J[Ne>>>16&255]^X[He>>>24]^Ys,je=z[Ue&255]^Y[Ne>>>8&255]^J[He>>>16&255]^X[Pe>>>24]^Js,h>20&&(Ne=z[Me&255]^Y[Re>>>8&255]^J[Fe>>>16&255]^X[je>>>24]^Zs,He=z[Re&255]^Y[Fe>>>8&255]^J[je>>>16&255]^X[Me>>>24]^
Qs,Pe=z[Fe&255]^Y[je>>>8&255]^J[Me>>>16&255]^X[Re>>>24]^eo,Ue=z[je&255]^Y[Me>>>8&255]^J[Re>>>16&255]^X[Fe>>>24]^wu,Me=z[Ne&255]^Y[He>>>8&255]^J[Pe>>>16&255]^X[Ue>>>24]^yu,Re=z[He&255]^Y[Pe>>>8&255]^J[Ue>>>
16&255]^X[Ne>>>24]^Aa,Fe=z[Pe&255]^Y[Ue>>>8&255]^J[Ne>>>16&255]^X[He>>>24]^Ma,je=z[Ue&255]^Y[Ne>>>8&255]^J[He>>>16&255]^X[Pe>>>24]^Ra)),Ne=z[Me&255]^Y[Re>>>8&255]^J[Fe>>>16&255]^X[je>>>24]^d,He=z[Re&255]^
Y[Fe>>>8&255]^J[je>>>16&255]^X[Me>>>24]^p,Pe=z[Fe&255]^Y[je>>>8&255]^J[Me>>>16&255]^X[Re>>>24]^m,Ue=z[je&255]^Y[Me>>>8&255]^J[Re>>>16&255]^X[Fe>>>24]^g,Me=z[Ne&255]^Y[He>>>8&255]^J[Pe>>>16&255]^X[Ue>>>
24]^w,Re=z[He&255]^Y[Pe>>>8&255]^J[Ue>>>16&255]^X[Ne>>>24]^y,Fe=z[Pe&255]^Y[Ue>>>8&255]^J[Ne>>>16&255]^X[He>>>24]^k,je=z[Ue&255]^Y[Ne>>>8&255]^J[He>>>16&255]^X[Pe>>>24]^S,Ne=z[Me&255]^Y[Re>>>8&255]^J[Fe>>>
16&255]^X[je>>>24]^I,He=z[Re&255]^Y[Fe>>>8&255]^J[je>>>16&255]^X[Me>>>24]^T,Pe=z[Fe&255]^Y[je>>>8&255]^J[Me>>>16&255]^X[Re>>>24]^R,Ue=z[je&255]^Y[Me>>>8&255]^J[Re>>>16&255]^X[Fe>>>24]^$,Me=z[Ne&255]^Y[He>>>
8&255]^J[Pe>>>16&255]^X[Ue>>>24]^P,Re=z[He&255]^Y[Pe>>>8&255]^J[Ue>>>16&255]^X[Ne>>>24]^G,Fe=z[Pe&255]^Y[Ue>>>8&255]^J[Ne>>>16&255]^X[He>>>24]^C,je=z[Ue&255]^Y[Ne>>>8&255]^J[He>>>16&255]^X[Pe>>>24]^te,
Ne=z[Me&255]^Y[Re>>>8&255]^J[Fe>>>16&255]^X[je>>>24]^Q,He=z[Re&255]^Y[Fe>>>8&255]^J[je>>>16&255]^X[Me>>>24]^U,Pe=z[Fe&255]^Y[je>>>8&255]^J[Me>>>16&255]^X[Re>>>24]^V,Ue=z[je&255]^Y[Me>>>8&255]^J[Re>>>16&
255]^X[Fe>>>24]^O,Me=z[Ne&255]^Y[He>>>8&255]^J[Pe>>>16&255]^X[Ue>>>24]^H,Re=z[He&255]^Y[Pe>>>8&255]^J[Ue>>>16&255]^X[Ne>>>24]^F,Fe=z[Pe&255]^Y[Ue>>>8&255]^J[Ne>>>16&255]^X[He>>>24]^K,je=z[Ue&255]^Y[Ne>>>
8&255]^J[He>>>16&255]^X[Pe>>>24]^oe,Ne=z[Me&255]^Y[Re>>>8&255]^J[Fe>>>16&255]^X[je>>>24]^fe,He=z[Re&255]^Y[Fe>>>8&255]^J[je>>>16&255]^X[Me>>>24]^ae,Pe=z[Fe&255]^Y[je>>>8&255]^J[Me>>>16&255]^X[Re>>>24]^
Se,Ue=z[je&255]^Y[Me>>>8&255]^J[Re>>>16&255]^X[Fe>>>24]^Be,l[f]=c[f]^(ve[Ne&255]|ve[He>>>8&255]<<8|ve[Pe>>>16&255]<<16|ve[Ue>>>24]<<24)^st,l[f+1]=c[f+1]^(ve[He&255]|ve[Pe>>>8&255]<<8|ve[Ue>>>16&255]<<
16|ve[Ne>>>24]<<24)^Ke,l[f+2]=c[f+2]^(ve[Pe&255]|ve[Ue>>>8&255]<<8|ve[Ne>>>16&255]<<16|ve[He>>>24]<<24)^Ze,l[f+3]=c[f+3]^(ve[Ue&255]|ve[Ne>>>8&255]<<8|ve[He>>>16&255]<<16|ve[Pe>>>24]<<24)^Ge}}function Ng(n,e,t,r,s,o,i,a,c,l){
let f=(e?r:kt(i))>>>0;if(l<=8){for(let U=0;U<l;U+=4)if(e?r=f:i=kt(f),Ro(r,s,o,i,n),c[U]=a[U]^le[0],c[U+1]=a[U+1]^le[1],c[U+2]=a[U+2]^le[2],c[U+3]=a[U+3]^le[3],f=f+1>>>0,!t&&!e&&f===0){let V=kt(o)+1>>>
0;if(o=kt(V),V===0){let O=kt(s)+1>>>0;s=kt(O),O===0&&(r=kt(kt(r)+1>>>0))}}e?r=f:i=kt(f),le[0]=r,le[1]=s,le[2]=o,le[3]=i;return}let u=D[0],h=D[1],d=D[2],p=D[3],m=D[4],g=D[5],w=D[6],y=D[7],k=D[8],S=D[9],
I=D[10],T=D[11],R=n-32,$=e?u&255:p>>>24,P,G,C,te;if(e){let U=s^h,V=o^d,O=i^p;P=Y[U>>>8&255]^J[V>>>16&255]^X[O>>>24]^m,G=z[U&255]^Y[V>>>8&255]^J[O>>>16&255]^g,C=z[V&255]^Y[O>>>8&255]^X[U>>>24]^w,te=z[O&
255]^J[U>>>16&255]^X[V>>>24]^y}else{let U=r^u,V=s^h,O=o^d;P=z[U&255]^Y[V>>>8&255]^J[O>>>16&255]^m,G=z[V&255]^Y[O>>>8&255]^X[U>>>24]^g,C=z[O&255]^J[U>>>16&255]^X[V>>>24]^w,te=Y[U>>>8&255]^J[V>>>16&255]^
X[O>>>24]^y}let Q=0;for(;Q<l;){let U=f&255,V=256-U<<2,O=Q+V<l?Q+V:l,H,F,K;if(e){let Ke=f^u;H=G^X[Ke>>>24],F=C^J[Ke>>>16&255],K=te^Y[Ke>>>8&255]}else{let Ke=kt(f)^p;H=G^J[Ke>>>16&255],F=C^Y[Ke>>>8&255],
K=te^z[Ke&255]}let oe=Y[H>>>8&255]^J[F>>>16&255]^X[K>>>24]^k,fe=z[H&255]^Y[F>>>8&255]^J[K>>>16&255]^S,ae=z[F&255]^Y[K>>>8&255]^X[H>>>24]^I,Se=z[K&255]^J[H>>>16&255]^X[F>>>24]^T;Wk(P,oe,fe,ae,Se,U,$,e,
a,c,Q,O,R);let Be=O-Q>>>2,st=f+Be>>>0;if(!t&&!e&&st<f){let Ke=kt(o)+1>>>0;if(o=kt(Ke),Ke===0){let Dt=kt(s)+1>>>0;s=kt(Dt),Dt===0&&(r=kt(kt(r)+1>>>0))}let Ze=r^u,Ge=s^h,at=o^d;P=z[Ze&255]^Y[Ge>>>8&255]^
J[at>>>16&255]^m,G=z[Ge&255]^Y[at>>>8&255]^X[Ze>>>24]^g,C=z[at&255]^J[Ze>>>16&255]^X[Ge>>>24]^w,te=Y[Ze>>>8&255]^J[Ge>>>16&255]^X[at>>>24]^y}f=st,Q=O}e?r=f:i=kt(f),le[0]=r,le[1]=s,le[2]=o,le[3]=i}var Hg=1073741824;
function Pg(n,e,t,r,s,o,i,a,c){let l=a.length,f=l-l%Bh;if(f>0)if(Zn&&((a.byteOffset|c.byteOffset)&3)===0){let u=0;for(;u<f;){let h=f-u>Hg?Hg:f-u,d=h>>>2,p=new Int32Array(a.buffer,a.byteOffset+u,d),m=new Int32Array(
c.buffer,c.byteOffset+u,d);Ng(n,e,t,r,s,o,i,p,m,d),r=le[0],s=le[1],o=le[2],i=le[3],u+=h}}else try{let u=0;for(;u<f;){let h=f-u>4096?4096:f-u,d=h>>>2;for(let p=0,m=u;p<d;p++,m+=4)Li[p]=wr(a,m);Ng(n,e,t,
r,s,o,i,Li,Li,d),r=le[0],s=le[1],o=le[2],i=le[3];for(let p=0,m=u;p<d;p++,m+=4)qt(c,m,Li[p]);u+=h}}finally{Li.fill(0)}if(f<l){Ro(r,s,o,i,n);try{qt(Ao,0,le[0]),qt(Ao,4,le[1]),qt(Ao,8,le[2]),qt(Ao,12,le[3]);
for(let u=f,h=0;u<l;u++,h++)c[u]=a[u]^Ao[h]}finally{Ao.fill(0)}}le[0]=r,le[1]=s,le[2]=o,le[3]=i}function Gk(n,e,t,r){let s=e*8,o=t*8,i=Math.floor(s/4294967296)|0,a=s|0,c=Math.floor(o/4294967296)|0,l=o|0;r?_h(n,c,l,i,a):_h(n,i,a,c,l)}var Dc=(n,e,t)=>r=>{if(!Number.isSafeInteger(r)||e>r||r>t){let s="["+e+".."+t+"]";throw new Error(""+n+": expected value in range "+s+", got "+r)}},Dg=Pc({blockSize:16,nonceLength:12,tagLength:16,withAAD:!0,
varSizeNonce:!0},function(e,t,r,...s){Ri(s,!0);let o=16,i=Dc("AAD",0,2**36),a=Dc("plaintext",0,2**36),c=Dc("nonce",12,12),l=Dc("ciphertext",16,2**36+16);Ct(e,void 0,"aes key"),Ug(e),c(t.length),r!==void 0&&
i(r.length);let f=wr(t,0),u=wr(t,4),h=wr(t,8);function d(){let m=Bg(e,D),g=new Uint8Array(e.length);try{Ro(0,f,u,h,m);let w=le[0],y=le[1];Ro(1,f,u,h,m);let k=le[0],S=le[1],I=-(w&1),T=w>>>1|y<<31,R=y>>>
1|k<<31,$=k>>>1|S<<31,P=S>>>1^3774873600&I;for(let G=0,C=2;G<g.length;G+=8,C++)Ro(C,f,u,h,m),qt(g,G,le[0]),qt(g,G+4,le[1]);return Bg(g,D),{tw:m,h0:P,h1:$,h2:R,h3:T}}finally{g.fill(0)}}function p(m,g,w,y,k,S){
let I=r?r.length:0,T=Cg(g,w,y,k,S.length+I);try{r&&I&&Ih(T,r,!0),S.length&&Ih(T,S,!0),Gk(T,I,S.length,!0);let R=Lg();Ro(R[3]^f,R[2]^u,R[1]^h,R[0]&2147483647,m)}finally{Tg(T)}}return{encrypt(m){a(m.length);
let g=m.length;try{let{tw:w,h0:y,h1:k,h2:S,h3:I}=d(),T=new Uint8Array(g+o);p(w,y,k,S,I,m);let R=le[0],$=le[1],P=le[2],G=le[3];return qt(T,g,R),qt(T,g+4,$),qt(T,g+8,P),qt(T,g+12,G),Pg(w,!0,!0,R,$,P,G|2147483648,
m,T.subarray(0,g)),T}finally{D.fill(0),le.fill(0)}},decrypt(m){l(m.length);let g=m.subarray(0,-o),w=m.subarray(-o);try{let{tw:y,h0:k,h1:S,h2:I,h3:T}=d(),R=new Uint8Array(g.length);if(Pg(y,!0,!0,wr(w,0),
wr(w,4),wr(w,8),wr(w,12)|2147483648,g,R),p(y,k,S,I,T,R),qt(Mo,0,le[0]),qt(Mo,4,le[1]),qt(Mo,8,le[2]),qt(Mo,12,le[3]),!Hc(w,Mo))throw Ai(R),new Error("invalid polyval tag");return R}finally{D.fill(0),le.
fill(0),Mo.fill(0)}}}});var Hh=200,Vk=2048,jc=20,Ti=E({stream:Pr(8),next:j,time:L});function yr(...n){let e=n.flat().sort((r,s)=>Number(r.next-s.next)||r.time-s.time);return[...new Map(e.map(r=>[r.stream,r])).values()].sort(
(r,s)=>s.time-r.time||(r.stream<s.stream?-1:1)).slice(0,Vk)}function Co(n){return n.slice(0,16)}function Ph(n,e){let t=yr(e,n).slice(0,Hh);return t.every(r=>n.includes(r))?null:t}function Fg(n){let e=new Uint8Array(
Hh*jc);for(let[t,r]of n.entries())e.set(se(Ti,r),t*jc);return e}function jg(n){return Array.from({length:Hh},(t,r)=>Te(Ti,n.subarray(r*jc,(r+1)*jc))).filter(({next:t})=>t>0n)}function qg(n){return n instanceof Uint8Array||ArrayBuffer.isView(n)&&n.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in n&&n.BYTES_PER_ELEMENT===1}var qc=n=>n?`"${n}" `:"";function Lo(n,e=""){if(typeof n!="number")throw new TypeError(qc(e)+"expected number, got "+typeof n);if(!Number.isSafeInteger(n)||n<0)throw new RangeError(qc(e)+"expected integer >= 0, got "+n);return n}function Kg(n,e=""){if(typeof n!="boolean")throw new TypeError(qc(e)+"expected boolean, got type="+typeof n);return n}function Ii(n,e,t=""){if(qg(n)&&(e===void 0||n.length===e))return n;e!==void 0&&Lo(
e,"length");let r=qg(n),s=e!==void 0?` of length ${e}`:"",o=r?`length=${n.length}`:`type=${typeof n}`,i=qc(t)+"expected Uint8Array"+s+", got "+o;throw r?new RangeError(i):new TypeError(i)}function Uh(n,e=!0){if(e!==!0&&e!==!1)throw new TypeError('"checkFinished" expected boolean, got type='+typeof e);if(n.destroyed)throw new Error("hash was destroyed");if(e&&n.finished)throw new Error(
"digest() was already called")}function $g(n,e){Ii(n,void 0,"output");let t=e.outputLen;if(!(n.length>=t))throw new RangeError('"output" expected length >= '+t)}function Dh(n){return new DataView(n.buffer,n.byteOffset,n.byteLength)}function Wg(n,e,t,r=!1){let s=Uint8Array.prototype,o=Object.getPrototypeOf,i=ArrayBuffer.isView,a=Object.prototype.hasOwnProperty,c=Object.getOwnPropertyDescriptor(o(s),Symbol.toStringTag).get;return Object.
freeze(Object.assign((f,u)=>r&&u!==void 0||!i(f)||o(f)!==s||c.call(f)!=="Uint8Array"||a.call(f,"length")||a.call(f,"buffer")||a.call(f,"byteOffset")||a.call(f,"byteLength")||f.length>e?n(f,u):t(f,f.length),
n))}function zk(n,e,t){let r=e(void 0);return n.outputLen=r.outputLen,n.blockLen=r.blockLen,n.canXOF=r.canXOF,n.create=s=>e(s),t&&Object.assign(n,t),Object.freeze(n)}function Gg(n,e){return zk((r,s)=>{
let o=n(s);try{return o.update(r).digest()}catch(i){throw o.destroy(),i}},n,e)}var Vg=n=>({oid:Uint8Array.from([6,9,96,134,72,1,101,3,4,2,n])});var Xk=n=>n/2**32|0,Yk=n=>n>>>0;function zg(n,e,t,r){let s=Xk(t),o=Yk(t);n.setUint32(e,r?o:s,r),n.setUint32(e+4,r?s:o,r)}var Kc=class{blockLen;outputLen;canXOF=!1;padOffset;isLE;buffer;view;finished=!1;length=0;pos=0;destroyed=!1;constructor(e,t,r,s){Lo(e,"blockLen"),Lo(t,"outputLen"),Lo(r,"padOffset"),Kg(s,"isLE"),this.
blockLen=e,this.outputLen=t,this.padOffset=r,this.isLE=s,this.buffer=new Uint8Array(e),this.view=Dh(this.buffer)}update(e){Uh(this),Ii(e);let{view:t,buffer:r,blockLen:s}=this,o=e.length,i=!1;for(let a=0;a<
o;){let c=Math.min(s-this.pos,o-a);if(c===s){if(o-a<2*s&&e.byteLength-a>=s){r.set(o===s?e:e.subarray(a,a+s)),this.process(t,0),r.fill(0),a+=s,i=!0;continue}let l=Dh(e);for(;s<=o-a;a+=s)this.process(l,
a);i=!0;continue}r.set(a===0&&c===o?e:e.subarray(a,a+c),this.pos),this.pos+=c,a+=c,this.pos===s&&(this.process(t,0),this.pos=0,i=!0)}return this.length+=e.length,i&&this.roundClean(),this}digestInto(e){
Uh(this),$g(e,this),this.finished=!0;let{buffer:t,view:r,blockLen:s,isLE:o}=this,{pos:i}=this;t[i++]=128,t.fill(0,i),this.padOffset>s-i&&(this.process(r,0),t.fill(0)),zg(r,s-8,this.length*8,o),this.process(
r,0),this.roundClean();let a=this.outputLen,c=a/4,l=this.get();if(a%4||c>l.length)throw new Error("invalid outputLen");for(let f=0,u=0;f<c;f++,u+=4){let h=l[f];o?(e[u]=h,e[u+1]=h>>>8,e[u+2]=h>>>16,e[u+
3]=h>>>24):(e[u]=h>>>24,e[u+1]=h>>>16,e[u+2]=h>>>8,e[u+3]=h)}}digest(){let{buffer:e,outputLen:t}=this;this.digestInto(e);let r=e.slice(0,t);return this.destroy(),r}_cloneIntoMeta(e){let{buffer:t,length:r,
finished:s,destroyed:o,pos:i}=this;return e.destroyed=o,e.finished=s,e.length=r,e.pos=i,i&&e.buffer.set(t),e}clone(){return this._cloneInto()}};function Fh(n,e,t){let r=0;for(let s=2,o=0;o<n.length;s++){
let i=2;for(;s%i;)i++;if(i===s){let a=e(s)%1*4294967296|0;n[o++]=a,r=(r<<5)-r+a|0}}if(r!==t)throw new Error("invalid SHA2 constants");return n}var jh=Fh(new Uint32Array(8),Math.sqrt,-1516613119);var Xg=Fh(new Int32Array(64),Math.cbrt,-366505483),$c=new Int32Array(new ArrayBuffer(64)),qh=!1;function Jk(n,e,t){n[e]=t>>>24,n[e+1]=t>>>16,n[e+2]=t>>>8,n[e+3]=t}var Zk=new Int32Array(8);function Yg(n,e){
let t=n[0],r=n[1],s=n[2],o=n[3],i=n[4],a=n[5],c=n[6],l=n[7],f=0,u=0;for(let h=0;h<64;h+=2){let d=h&15,p=e[d];if(h>=16){let w=e[d+1&15],y=e[d+14&15];p=(p+((w>>>7|w<<25)^(w>>>18|w<<14)^w>>>3)|0)+(e[d+9&
15]+((y>>>17|y<<15)^(y>>>19|y<<13)^y>>>10)|0)|0,e[d]=p}f=((l+Xg[h]|0)+p|0)+(c^i&(a^c))|0,f=f+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&r^s&(t^r))|
0,l=c,c=a,a=i,i=o+f|0,o=s,s=r,r=t,t=f+u|0;let m=h+1&15,g=e[m];if(h>=16){let w=e[m+1&15],y=e[m+14&15];g=(g+((w>>>7|w<<25)^(w>>>18|w<<14)^w>>>3)|0)+(e[m+9&15]+((y>>>17|y<<15)^(y>>>19|y<<13)^y>>>10)|0)|0,
e[m]=g}f=((l+Xg[h+1]|0)+g|0)+(c^i&(a^c))|0,f=f+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&r^s&(t^r))|0,l=c,c=a,a=i,i=o+f|0,o=s,s=r,r=t,t=f+u|0}n[0]=
t+n[0]|0,n[1]=r+n[1]|0,n[2]=s+n[2]|0,n[3]=o+n[3]|0,n[4]=i+n[4]|0,n[5]=a+n[5]|0,n[6]=c+n[6]|0,n[7]=l+n[7]|0}function Qk(n,e,t,r,s,o){o.set(t);for(let a=0;;a+=64){let c=Math.min(64,Math.max(0,e-a)),l=0;
for(;l+4<=c;l+=4){let d=a+l;s[l>>>2]=n[d]<<24|n[d+1]<<16|n[d+2]<<8|n[d+3]}for(let d=l>>>2;d<16;d++)s[d]=0;let f=0,u=24;for(;l<c;l++,u-=8)f|=n[a+l]<<u;e>=a&&c<64&&(s[l>>>2]=f|128<<u);let h=e-a<56;if(h&&
(s[15]=e*8),Yg(o,s),h)break}let i=new Uint8Array(r);for(let a=0;a<r;a+=4)Jk(i,a,o[a>>>2]);return i}function e1(n,e,t,r){let s=!qh,o=s?$c:new Int32Array(16),i=s?Zk:new Int32Array(8);s&&(qh=!0);try{return Qk(
n,e,t,r,o,i)}finally{for(let a=0;a<16;a++)o[a]=0;for(let a=0;a<8;a++)i[a]=0;s&&(qh=!1)}}function t1(n,e){let t=n.outputLen;return Wg(n,119,(r,s)=>e1(r,s,e,t))}var Kh=class extends Kc{S;constructor(e,t){
super(64,e,8,!1);let r=new Int32Array(8);r.set(t),this.S=r}get(){return this.S}_cloneInto(e){return(e||=new this.constructor).S.set(this.S),this._cloneIntoMeta(e)}process(e,t){for(let r=0;r<16;r++,t+=
4)$c[r]=e.getInt32(t,!1);Yg(this.S,$c)}roundClean(){for(let e=0;e<16;e++)$c[e]=0}destroy(){this.destroyed=!0,this.buffer.fill(0);for(let e=0;e<8;e++)this.S[e]=0}},$h=class extends Kh{constructor(){super(
32,jh)}};var Jg=t1(Gg(()=>new $h,Vg(1)),jh);var n1=n=>n[0]==="\u3042\u3044\u3053\u304F\u3057\u3093";function Zg(n){for(let e=0;e<n.length;e++){let t=n.charCodeAt(e);if(t>=55296&&t<=56319){if(e+1>=n.length)return!1;let r=n.charCodeAt(++e);if(r<56320||
r>57343)return!1}else if(t>=56320&&t<=57343)return!1}return!0}function r1(n){if(typeof n!="string")throw new TypeError("invalid mnemonic type: "+typeof n);if(!Zg(n))throw new TypeError("expected well-\
formed Unicode string");return n.normalize("NFKD")}function s1(n){let e=r1(n),t=e.split(" ");if(![12,15,18,21,24].includes(t.length))throw new Error("Invalid mnemonic");return{nfkd:e,words:t}}function Qg(n){
if(Ii(n),![16,20,24,28,32].includes(n.length))throw new RangeError("invalid entropy length")}var e0=n=>{let e=8-n.length/4;return Jg(n)[0]>>e<<e};function t0(n){if(!Array.isArray(n)||n.length!==2048||typeof n[0]!="string")throw new TypeError("Wordlist: expected array of 2048 strings");n.forEach(
e=>{if(typeof e!="string")throw new TypeError("wordlist: non-string element: "+e);if(!Zg(e))throw new TypeError("wordlist: expected well-formed Unicode string")})}function o1(n,e){t0(e);let t=new Uint8Array(
n.length+1);t.set(n),t[n.length]=e0(n);let r=[],s=0,o=0;for(let i of t)s=s<<8|i,o+=8,o>=11&&(o-=11,r.push(e[s>>>o&2047]),s&=(1<<o)-1);return r}function i1(n,e){t0(e);let t=n.length/3*4,r=new Uint8Array(
t+1),s=0,o=0,i=0;for(let c of n){let l=e.indexOf(c);if(l===-1)throw new Error("Unknown word: "+c);for(s=s<<11|l,o+=11;o>=8;)o-=8,r[i++]=s>>>o&255;s&=(1<<o)-1}o>0&&(r[i]=s<<8-o);let a=r.subarray(0,t);if(r[t]!==
e0(a))throw new Error("Invalid checksum");return Uint8Array.from(a)}function Wh(n,e){let{words:t}=s1(n),r=i1(t,e);return Qg(r),r}function n0(n,e){return Qg(n),o1(n,e).join(n1(e)?"\u3000":" ")}function r0(n,e){
try{Wh(n,e)}catch{return!1}return!0}var Os=Object.freeze(`abandon
ability
able
about
above
absent
absorb
abstract
absurd
abuse
access
accident
account
accuse
achieve
acid
acoustic
acquire
across
act
action
actor
actress
actual
adapt
add
addict
address
adjust
admit
adult
advance
advice
aerobic
affair
afford
afraid
again
age
agent
agree
ahead
aim
air
airport
aisle
alarm
album
alcohol
alert
alien
all
alley
allow
almost
alone
alpha
already
also
alter
always
amateur
amazing
among
amount
amused
analyst
anchor
ancient
anger
angle
angry
animal
ankle
announce
annual
another
answer
antenna
antique
anxiety
any
apart
apology
appear
apple
approve
april
arch
arctic
area
arena
argue
arm
armed
armor
army
around
arrange
arrest
arrive
arrow
art
artefact
artist
artwork
ask
aspect
assault
asset
assist
assume
asthma
athlete
atom
attack
attend
attitude
attract
auction
audit
august
aunt
author
auto
autumn
average
avocado
avoid
awake
aware
away
awesome
awful
awkward
axis
baby
bachelor
bacon
badge
bag
balance
balcony
ball
bamboo
banana
banner
bar
barely
bargain
barrel
base
basic
basket
battle
beach
bean
beauty
because
become
beef
before
begin
behave
behind
believe
below
belt
bench
benefit
best
betray
better
between
beyond
bicycle
bid
bike
bind
biology
bird
birth
bitter
black
blade
blame
blanket
blast
bleak
bless
blind
blood
blossom
blouse
blue
blur
blush
board
boat
body
boil
bomb
bone
bonus
book
boost
border
boring
borrow
boss
bottom
bounce
box
boy
bracket
brain
brand
brass
brave
bread
breeze
brick
bridge
brief
bright
bring
brisk
broccoli
broken
bronze
broom
brother
brown
brush
bubble
buddy
budget
buffalo
build
bulb
bulk
bullet
bundle
bunker
burden
burger
burst
bus
business
busy
butter
buyer
buzz
cabbage
cabin
cable
cactus
cage
cake
call
calm
camera
camp
can
canal
cancel
candy
cannon
canoe
canvas
canyon
capable
capital
captain
car
carbon
card
cargo
carpet
carry
cart
case
cash
casino
castle
casual
cat
catalog
catch
category
cattle
caught
cause
caution
cave
ceiling
celery
cement
census
century
cereal
certain
chair
chalk
champion
change
chaos
chapter
charge
chase
chat
cheap
check
cheese
chef
cherry
chest
chicken
chief
child
chimney
choice
choose
chronic
chuckle
chunk
churn
cigar
cinnamon
circle
citizen
city
civil
claim
clap
clarify
claw
clay
clean
clerk
clever
click
client
cliff
climb
clinic
clip
clock
clog
close
cloth
cloud
clown
club
clump
cluster
clutch
coach
coast
coconut
code
coffee
coil
coin
collect
color
column
combine
come
comfort
comic
common
company
concert
conduct
confirm
congress
connect
consider
control
convince
cook
cool
copper
copy
coral
core
corn
correct
cost
cotton
couch
country
couple
course
cousin
cover
coyote
crack
cradle
craft
cram
crane
crash
crater
crawl
crazy
cream
credit
creek
crew
cricket
crime
crisp
critic
crop
cross
crouch
crowd
crucial
cruel
cruise
crumble
crunch
crush
cry
crystal
cube
culture
cup
cupboard
curious
current
curtain
curve
cushion
custom
cute
cycle
dad
damage
damp
dance
danger
daring
dash
daughter
dawn
day
deal
debate
debris
decade
december
decide
decline
decorate
decrease
deer
defense
define
defy
degree
delay
deliver
demand
demise
denial
dentist
deny
depart
depend
deposit
depth
deputy
derive
describe
desert
design
desk
despair
destroy
detail
detect
develop
device
devote
diagram
dial
diamond
diary
dice
diesel
diet
differ
digital
dignity
dilemma
dinner
dinosaur
direct
dirt
disagree
discover
disease
dish
dismiss
disorder
display
distance
divert
divide
divorce
dizzy
doctor
document
dog
doll
dolphin
domain
donate
donkey
donor
door
dose
double
dove
draft
dragon
drama
drastic
draw
dream
dress
drift
drill
drink
drip
drive
drop
drum
dry
duck
dumb
dune
during
dust
dutch
duty
dwarf
dynamic
eager
eagle
early
earn
earth
easily
east
easy
echo
ecology
economy
edge
edit
educate
effort
egg
eight
either
elbow
elder
electric
elegant
element
elephant
elevator
elite
else
embark
embody
embrace
emerge
emotion
employ
empower
empty
enable
enact
end
endless
endorse
enemy
energy
enforce
engage
engine
enhance
enjoy
enlist
enough
enrich
enroll
ensure
enter
entire
entry
envelope
episode
equal
equip
era
erase
erode
erosion
error
erupt
escape
essay
essence
estate
eternal
ethics
evidence
evil
evoke
evolve
exact
example
excess
exchange
excite
exclude
excuse
execute
exercise
exhaust
exhibit
exile
exist
exit
exotic
expand
expect
expire
explain
expose
express
extend
extra
eye
eyebrow
fabric
face
faculty
fade
faint
faith
fall
false
fame
family
famous
fan
fancy
fantasy
farm
fashion
fat
fatal
father
fatigue
fault
favorite
feature
february
federal
fee
feed
feel
female
fence
festival
fetch
fever
few
fiber
fiction
field
figure
file
film
filter
final
find
fine
finger
finish
fire
firm
first
fiscal
fish
fit
fitness
fix
flag
flame
flash
flat
flavor
flee
flight
flip
float
flock
floor
flower
fluid
flush
fly
foam
focus
fog
foil
fold
follow
food
foot
force
forest
forget
fork
fortune
forum
forward
fossil
foster
found
fox
fragile
frame
frequent
fresh
friend
fringe
frog
front
frost
frown
frozen
fruit
fuel
fun
funny
furnace
fury
future
gadget
gain
galaxy
gallery
game
gap
garage
garbage
garden
garlic
garment
gas
gasp
gate
gather
gauge
gaze
general
genius
genre
gentle
genuine
gesture
ghost
giant
gift
giggle
ginger
giraffe
girl
give
glad
glance
glare
glass
glide
glimpse
globe
gloom
glory
glove
glow
glue
goat
goddess
gold
good
goose
gorilla
gospel
gossip
govern
gown
grab
grace
grain
grant
grape
grass
gravity
great
green
grid
grief
grit
grocery
group
grow
grunt
guard
guess
guide
guilt
guitar
gun
gym
habit
hair
half
hammer
hamster
hand
happy
harbor
hard
harsh
harvest
hat
have
hawk
hazard
head
health
heart
heavy
hedgehog
height
hello
helmet
help
hen
hero
hidden
high
hill
hint
hip
hire
history
hobby
hockey
hold
hole
holiday
hollow
home
honey
hood
hope
horn
horror
horse
hospital
host
hotel
hour
hover
hub
huge
human
humble
humor
hundred
hungry
hunt
hurdle
hurry
hurt
husband
hybrid
ice
icon
idea
identify
idle
ignore
ill
illegal
illness
image
imitate
immense
immune
impact
impose
improve
impulse
inch
include
income
increase
index
indicate
indoor
industry
infant
inflict
inform
inhale
inherit
initial
inject
injury
inmate
inner
innocent
input
inquiry
insane
insect
inside
inspire
install
intact
interest
into
invest
invite
involve
iron
island
isolate
issue
item
ivory
jacket
jaguar
jar
jazz
jealous
jeans
jelly
jewel
job
join
joke
journey
joy
judge
juice
jump
jungle
junior
junk
just
kangaroo
keen
keep
ketchup
key
kick
kid
kidney
kind
kingdom
kiss
kit
kitchen
kite
kitten
kiwi
knee
knife
knock
know
lab
label
labor
ladder
lady
lake
lamp
language
laptop
large
later
latin
laugh
laundry
lava
law
lawn
lawsuit
layer
lazy
leader
leaf
learn
leave
lecture
left
leg
legal
legend
leisure
lemon
lend
length
lens
leopard
lesson
letter
level
liar
liberty
library
license
life
lift
light
like
limb
limit
link
lion
liquid
list
little
live
lizard
load
loan
lobster
local
lock
logic
lonely
long
loop
lottery
loud
lounge
love
loyal
lucky
luggage
lumber
lunar
lunch
luxury
lyrics
machine
mad
magic
magnet
maid
mail
main
major
make
mammal
man
manage
mandate
mango
mansion
manual
maple
marble
march
margin
marine
market
marriage
mask
mass
master
match
material
math
matrix
matter
maximum
maze
meadow
mean
measure
meat
mechanic
medal
media
melody
melt
member
memory
mention
menu
mercy
merge
merit
merry
mesh
message
metal
method
middle
midnight
milk
million
mimic
mind
minimum
minor
minute
miracle
mirror
misery
miss
mistake
mix
mixed
mixture
mobile
model
modify
mom
moment
monitor
monkey
monster
month
moon
moral
more
morning
mosquito
mother
motion
motor
mountain
mouse
move
movie
much
muffin
mule
multiply
muscle
museum
mushroom
music
must
mutual
myself
mystery
myth
naive
name
napkin
narrow
nasty
nation
nature
near
neck
need
negative
neglect
neither
nephew
nerve
nest
net
network
neutral
never
news
next
nice
night
noble
noise
nominee
noodle
normal
north
nose
notable
note
nothing
notice
novel
now
nuclear
number
nurse
nut
oak
obey
object
oblige
obscure
observe
obtain
obvious
occur
ocean
october
odor
off
offer
office
often
oil
okay
old
olive
olympic
omit
once
one
onion
online
only
open
opera
opinion
oppose
option
orange
orbit
orchard
order
ordinary
organ
orient
original
orphan
ostrich
other
outdoor
outer
output
outside
oval
oven
over
own
owner
oxygen
oyster
ozone
pact
paddle
page
pair
palace
palm
panda
panel
panic
panther
paper
parade
parent
park
parrot
party
pass
patch
path
patient
patrol
pattern
pause
pave
payment
peace
peanut
pear
peasant
pelican
pen
penalty
pencil
people
pepper
perfect
permit
person
pet
phone
photo
phrase
physical
piano
picnic
picture
piece
pig
pigeon
pill
pilot
pink
pioneer
pipe
pistol
pitch
pizza
place
planet
plastic
plate
play
please
pledge
pluck
plug
plunge
poem
poet
point
polar
pole
police
pond
pony
pool
popular
portion
position
possible
post
potato
pottery
poverty
powder
power
practice
praise
predict
prefer
prepare
present
pretty
prevent
price
pride
primary
print
priority
prison
private
prize
problem
process
produce
profit
program
project
promote
proof
property
prosper
protect
proud
provide
public
pudding
pull
pulp
pulse
pumpkin
punch
pupil
puppy
purchase
purity
purpose
purse
push
put
puzzle
pyramid
quality
quantum
quarter
question
quick
quit
quiz
quote
rabbit
raccoon
race
rack
radar
radio
rail
rain
raise
rally
ramp
ranch
random
range
rapid
rare
rate
rather
raven
raw
razor
ready
real
reason
rebel
rebuild
recall
receive
recipe
record
recycle
reduce
reflect
reform
refuse
region
regret
regular
reject
relax
release
relief
rely
remain
remember
remind
remove
render
renew
rent
reopen
repair
repeat
replace
report
require
rescue
resemble
resist
resource
response
result
retire
retreat
return
reunion
reveal
review
reward
rhythm
rib
ribbon
rice
rich
ride
ridge
rifle
right
rigid
ring
riot
ripple
risk
ritual
rival
river
road
roast
robot
robust
rocket
romance
roof
rookie
room
rose
rotate
rough
round
route
royal
rubber
rude
rug
rule
run
runway
rural
sad
saddle
sadness
safe
sail
salad
salmon
salon
salt
salute
same
sample
sand
satisfy
satoshi
sauce
sausage
save
say
scale
scan
scare
scatter
scene
scheme
school
science
scissors
scorpion
scout
scrap
screen
script
scrub
sea
search
season
seat
second
secret
section
security
seed
seek
segment
select
sell
seminar
senior
sense
sentence
series
service
session
settle
setup
seven
shadow
shaft
shallow
share
shed
shell
sheriff
shield
shift
shine
ship
shiver
shock
shoe
shoot
shop
short
shoulder
shove
shrimp
shrug
shuffle
shy
sibling
sick
side
siege
sight
sign
silent
silk
silly
silver
similar
simple
since
sing
siren
sister
situate
six
size
skate
sketch
ski
skill
skin
skirt
skull
slab
slam
sleep
slender
slice
slide
slight
slim
slogan
slot
slow
slush
small
smart
smile
smoke
smooth
snack
snake
snap
sniff
snow
soap
soccer
social
sock
soda
soft
solar
soldier
solid
solution
solve
someone
song
soon
sorry
sort
soul
sound
soup
source
south
space
spare
spatial
spawn
speak
special
speed
spell
spend
sphere
spice
spider
spike
spin
spirit
split
spoil
sponsor
spoon
sport
spot
spray
spread
spring
spy
square
squeeze
squirrel
stable
stadium
staff
stage
stairs
stamp
stand
start
state
stay
steak
steel
stem
step
stereo
stick
still
sting
stock
stomach
stone
stool
story
stove
strategy
street
strike
strong
struggle
student
stuff
stumble
style
subject
submit
subway
success
such
sudden
suffer
sugar
suggest
suit
summer
sun
sunny
sunset
super
supply
supreme
sure
surface
surge
surprise
surround
survey
suspect
sustain
swallow
swamp
swap
swarm
swear
sweet
swift
swim
swing
switch
sword
symbol
symptom
syrup
system
table
tackle
tag
tail
talent
talk
tank
tape
target
task
taste
tattoo
taxi
teach
team
tell
ten
tenant
tennis
tent
term
test
text
thank
that
theme
then
theory
there
they
thing
this
thought
three
thrive
throw
thumb
thunder
ticket
tide
tiger
tilt
timber
time
tiny
tip
tired
tissue
title
toast
tobacco
today
toddler
toe
together
toilet
token
tomato
tomorrow
tone
tongue
tonight
tool
tooth
top
topic
topple
torch
tornado
tortoise
toss
total
tourist
toward
tower
town
toy
track
trade
traffic
tragic
train
transfer
trap
trash
travel
tray
treat
tree
trend
trial
tribe
trick
trigger
trim
trip
trophy
trouble
truck
true
truly
trumpet
trust
truth
try
tube
tuition
tumble
tuna
tunnel
turkey
turn
turtle
twelve
twenty
twice
twin
twist
two
type
typical
ugly
umbrella
unable
unaware
uncle
uncover
under
undo
unfair
unfold
unhappy
uniform
unique
unit
universe
unknown
unlock
until
unusual
unveil
update
upgrade
uphold
upon
upper
upset
urban
urge
usage
use
used
useful
useless
usual
utility
vacant
vacuum
vague
valid
valley
valve
van
vanish
vapor
various
vast
vault
vehicle
velvet
vendor
venture
venue
verb
verify
version
very
vessel
veteran
viable
vibrant
vicious
victory
video
view
village
vintage
violin
virtual
virus
visa
visit
visual
vital
vivid
vocal
voice
void
volcano
volume
vote
voyage
wage
wagon
wait
walk
wall
walnut
want
warfare
warm
warrior
wash
wasp
waste
water
wave
way
wealth
weapon
wear
weasel
weather
web
wedding
weekend
weird
welcome
west
wet
whale
what
wheat
wheel
when
where
whip
whisper
wide
width
wife
wild
will
win
window
wine
wing
wink
winner
winter
wire
wisdom
wise
wish
witness
wolf
woman
wonder
wood
wool
word
work
world
worry
worth
wrap
wreck
wrestle
wrist
write
wrong
yard
year
yellow
you
young
youth
zebra
zero
zone
zoo`.split(`
`));var To=12,a1=4,c1=/\u00ad|\u200c|\u200d|\u2060/g;function Wc(n){return(n.match(/[a-zA-Z]+/g)??[]).map(e=>e.toLowerCase())}function o0(n){return Os.find(e=>e===n||n.length>=a1&&e.startsWith(n))}function l1(n){
return n.split(/[\r\n]/).map(t=>t.slice(t.lastIndexOf(":")+1)).filter(t=>Wc(t).length>0&&Wc(t).every(o0)).join(`
`)}function s0(n){return n.map((e,t)=>t===To-1&&Os[Os.indexOf(e)^1]||e)}var Io=class extends Error{name="PhraseError"},Qn=class n{isBound;#e;constructor(e,t){this.isBound=t,this.#e=Ve(e)}static random(e){
return new n(no(16).map((t,r)=>r<15?t:t&-2|Number(e)),!e)}static parse(e){let t=e.normalize("NFKD").replace(c1,""),r=Wc(t).length,s=r>To?l1(t):t,o=Wc(s);if(o.length!==To)throw new Io(`a recovery phras\
e has ${To} words, and this has ${r}`);let i=(s.match(/[0-9]+/g)??[]).map(Number),a=o.flatMap((l,f)=>o[i.indexOf(f+1)]??[]),c=(i.length===To&&a.length===To?a:o).map((l,f)=>{let u=o0(l);if(!u)throw new Io(
`word ${f+1} is not one that a recovery phrase can have; check its spelling`);return u});for(let l of[!1,!0]){let f=(l?s0(c):c).join(" "),u=r0(f,Os)&&new n(Wh(f,Os),l);if(u&&!(l&&u.isAdded))return u}throw new Io(
"a word of the recovery phrase is wrong, or two have changed places")}words(){let e=n0(Le(this.#e),Os);return this.isBound?s0(e.split(" ")).join(" "):e}get isAdded(){return Number.parseInt(this.#e.slice(
-1),16)%2===1}recovery(){return new bt(b.recoverySeed(this.#e))}namer(){return new bt(b.namerSeed(this.#e))}first(){if(!this.isBound)return[this.signing(0),null];let e=b.boundSeed([[this.#e,0],!0]),{binding:t,
scalar:r}=ig(e,this.recovery().public,this.namer().public);return[new bt(hr+r),t]}signing(e){return new bt(b.signingSeed([this.#e,e]))}};var f1=E({binding:ai,namer:_(v),home:_(ce(Ce,Oe))}),i0=Wn(E({first:v,signing:v,certificate:_(wn),end:In(Fa,f1)}),({end:[n,e],...t})=>({...t,escrow:n,bound:e??null}),({escrow:n,bound:e,...t})=>({...t,end:[
n,e??void 0]})),Gh=n=>n.exportSeed().slice(-64),u1={NeedsPhrase:"this takes your recovery key; give your recovery phrase",OtherPhrase:"that is not this user's recovery phrase; check the words, and who\
se they are",NeedsHome:"this phrase was added to an earlier key, which your home keeps; name your home",NoAccount:"that home has no account for this phrase; check the words and the home",OtherRecovery:"\
you have a recovery key already; it cannot be changed",Outdated:"your home knows a later key or home of yours, or another recovery key; restore this device from your phrase",Exhausted:"the key has bee\
n replaced too often; make a new identity",PartialList:"the list of your groups may not be whole, and an earlier key still works in any that it lacks",NobodyToTell:"this device has no home and no grou\
p to take a new key; name your home, or open a group",UnprovenHome:"this device cannot show a group which home is yours; restore it from your home, or give your recovery phrase",Moved:"you have moved \
to another home, which cannot be called from here; use its page, or the command line"},ke=class extends Error{failure;name="KeyError";constructor(e){super(u1[e]),this.failure=e}};function Gc(n){return Dg(
Le(b.sealingKey(Gh(n))),new Uint8Array(12))}function a0(n,e,t){return{number:e,bytes:Gc(t).encrypt(se(_u,n))}}function c0({bytes:n},e){try{return[Te(_u,Gc(e).decrypt(n))]}catch{return[]}}var Jt=class n{phrase;#e;#t;first;public;certificate;constructor(e,t,r=new bt(
(e.bound?hr:"")+e.first)){this.phrase=t,this.#e=e,this.first=r,this.#t=e.signing===e.first?this.first:new bt(e.signing),this.public=this.first.public,this.certificate=e.certificate}static generate(){return n.
restore(Qn.random(!1),null).atHome(null)}static import(e){let t=e.trim();if(t.length!==64&&!t.startsWith(hr))return new n(Te(i0,Le(t)),null);let[r,s]=[new bt(t),t.slice(-64)];return new n({first:s,signing:s,
certificate:null,escrow:null,bound:null},null,r)}static restore(e,t){let r=e.recovery(),s=t?.notes.flatMap(l=>c0(l,r)).find(l=>l.kind==="First"),[o,i]=e.isAdded?[s&&new bt(s.value),null]:e.first();if(!o)
throw new ke(t?"NoAccount":"NeedsHome");let a=n.of(o,e,t?.certificate.number??0,i&&{binding:i,namer:null,home:null});if(t&&t.certificate.signature!==a.certificate?.signature)throw new ke("NoAccount");
let c=t?.residence;if(c&&!_t(r.public,b.residence({...c,user:o.public}),c.signature))throw new ke("NoAccount");return a}static of(e,t,r,s){let[o,i,a]=[e.public,t.recovery(),r===0?e:t.signing(r)],c={recovery:i.
public,appointment:e.sign(b.appointment([o,i.public])),number:r,key:a.public,signature:i.sign(b.certificate({user:o,number:r,key:a.public}))},l=t.isAdded?a0({kind:"First",value:e.exportSeed()},null,i):
null;return new n({first:Gh(e),signing:Gh(a),certificate:c,escrow:l,bound:s},t,e)}get isBound(){return this.#e.bound!==null}atHome(e){let[t,r]=[this.homeProof(e,ue),e?null:this.#n()];if(!t)return this;
let s=t.home&&[t.home,t.signature],o={binding:t.binding,namer:r?.exportSeed()??null,home:s};return new n({...this.#e,bound:o},this.phrase,this.first)}#n(){let e=this.#e.bound?.namer;return e?new bt(e):
this.phrase?.namer()??null}homeProof(e,t){let{bound:r}=this.#e;if(!r)return null;let[{binding:s},o]=[r,r.home&&r.home[0].server===e?.server?r.home:null],i=o&&`${o[0].addresses}`==`${e?.addresses}`?null:
this.#n();if(i)return{binding:s,home:e,signature:i.sign(b.homeProof([e,e?ue:t]))};if(!o)throw new ke("UnprovenHome");return{binding:s,home:o[0],signature:o[1]}}residence(e,t){if(!this.phrase)throw new ke(
"NeedsPhrase");return{serial:e,home:t,signature:this.phrase.recovery().sign(b.residence({user:this.public,serial:e,home:t}))}}export(){return Ve(se(i0,this.#e))}withRecovery(){if(this.certificate||this.
first.exportSeed().startsWith(hr))throw new ke("OtherRecovery");return n.of(this.first,Qn.random(!0),0,null)}unlocked(e){if(e.recovery().public!==this.certificate?.recovery)throw new ke("OtherPhrase");
return new n(this.#e,e,this.first)}replacement(e){if(!this.phrase)throw new ke("NeedsPhrase");let t=Math.max(e,this.keys.number)+1;if(t>=2**32)throw new ke("Exhausted");return n.of(this.first,this.phrase,
t,this.#e.bound)}get keys(){let{certificate:e}=this;return{recovery:e&&b.appointment([this.public,e.recovery]).slice(0,32),number:e?.number??0}}get credential(){return this.certificate?.number?this.certificate:
null}signerOf({kind:e},t){if(this.credential)return{kind:"Certified",value:this.credential};let r=t&&(e==="Create"||e==="Join")&&this.keys.recovery;return r?{kind:"Appointing",value:r}:{kind:"First"}}sign(e){
return this.#t.sign(e)}signed(e,t){return this.#t.signed(e,t)}vault(e){let{certificate:t,escrow:r}=this.#e;if(!t)return null;let s=e.map(o=>a0(o,t.number,this.#t));return{user:this.public,certificate:t,
notes:r?[r,...s]:s,markers:null,gap:null,residence:null}}sealMarkers(e){return Gc(this.#t).encrypt(Fg(e))}openMarkers(e){try{return jg(Gc(this.#t).decrypt(e))}catch{return[]}}open(e){return e.notes.flatMap(
t=>{let r=t.number===0?this.first:t.number&&this.phrase?.signing(t.number);return r?c0(t,r):[]})}};var zh=n=>Object.freeze(n());function h1(n){return n instanceof Uint8Array||ArrayBuffer.isView(n)&&n.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in n&&n.BYTES_PER_ELEMENT===1}function f0(n){if(!h1(
n))throw new TypeError("Uint8Array expected")}function Vc(n,e){if(typeof e!="string")throw new TypeError(`${n}: string expected`);return!0}function u0(n,e="number"){if(typeof n!="number")throw new TypeError(`${e}: expected number, got ${typeof n}`);
if(!Number.isSafeInteger(n))throw new RangeError(`${e}: expected safe integer, got ${n}`)}function d1(...n){let e=o=>o,t=(o,i)=>a=>o(i(a)),r=n.map(o=>o.encode).reduceRight(t,e),s=n.map(o=>o.decode).reduce(t,e);return{encode:r,decode:s}}function h0(...n){return d1(...n)}var p1=(()=>{let n=[];for(let e=0;e<40;e++)n.push(2**e);return n})();var l0=(()=>{try{let n=new TextDecoder;return n.decode(Uint8Array.of(65,48,43,127))==="A0+\x7F"?n:void 0}catch{return}})(),Vh=8192;function m1(n){let e=n.length;if(l0!==void 0&&e>=12)return l0.decode(
n);if(e<=Vh)return String.fromCharCode.apply(null,n);let t="";for(let r=0;r<e;r+=Vh)t+=String.fromCharCode.apply(null,n.subarray(r,r+Vh));return t}function d0(n){if(u0(n),n<=0||n>8)throw new RangeError(
"radix2: bits should be in (0..8]");let e=p1[n]-1;return{encode:t=>{f0(t);let r=t.length,s=new Uint8Array(Math.ceil(r*8/n)),o=0,i=0,a=0;for(let c=0;c<r;)for(c+2<r?(o=o<<24|t[c]<<16|t[c+1]<<8|t[c+2],i+=
24,c+=3):(o=(o<<8|t[c])&65535,i+=8,c++);i-=n,s[a++]=o>>i&e,!(i<n););return i>0&&(s[a]=o<<n-i&e),s},decode:t=>{let r=t.length,s=new Uint8Array(Math.floor(r*n/8)),o=0,i=0,a=0;for(let c=0;c<r;c++)for(o=(o<<
n|t[c])&65535,i+=n;i>=8;i-=8)s[a++]=o>>i-8&255;if(o=o<<8-i&255,i>=n)throw new Error("Excess padding");if(o>0)throw new Error(`Non-zero padding: ${o}`);return s}}}function p0(n,e){let t=n.length;if(t>128)
throw new Error("alphabet: max 128 letters");let r=new Uint8Array(t),s=new Int8Array(128).fill(-1);for(let o=0;o<t;o++){let i=n.charCodeAt(o);if(n.codePointAt(o)!==i||i>127)throw new Error("alphabet: \
single-char ASCII letters only");r[o]=i,s[i]=o}if(e!==void 0)for(let o of Object.keys(e)){let i=o.charCodeAt(0),a=s[e[o].charCodeAt(0)];if(o.length!==1||i>127||a===void 0||a===-1)throw new Error(`alph\
abet: invalid alias ${o}`);s[i]=a}return{encode:o=>{let i=new Uint8Array(o.length);for(let a=0;a<o.length;a++){let c=o[a],l=r[c];if(l===void 0)throw new Error(`alphabet.encode: invalid digit ${c}`);i[a]=
l}return m1(i)},decode:o=>{Vc("decode",o);let i=o.length,a=new Uint8Array(i);for(let c=0;c<i;c++){let l=o.charCodeAt(c),f=l<128?s[l]:-1;if(f===-1)throw new Error(`Unknown letter "${o[c]}". Allowed: ${n}`);
a[c]=f}return a}}}function g1(n,e="="){return u0(n),Vc("padding",e),{encode(t){for(;t.length*n%8;)t+=e;return t},decode(t){Vc("decode",t);let r=t.length;if(r*n%8)throw new Error("padding: invalid leng\
th");for(;r>0&&t[r-1]===e;r--)if((r-1)*n%8===0)throw new Error("padding: excess padding");return t.slice(0,r)}}}var w1=typeof Uint8Array.from([]).toBase64=="function"&&typeof Uint8Array.fromBase64=="function",y1=/[\t\n\f\r ]/,x1=(n,e)=>{Vc("base64",n);let t=e?"base64url":"base64";if(n.length>0&&y1.test(n))throw new Error(
"invalid base64");return Uint8Array.fromBase64(n,{alphabet:t,lastChunkHandling:"strict"})},b1=zh(()=>h0(d0(6),p0("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/"),g1(6)));var Xh=zh(()=>w1?{encode(n){return f0(n),n.toBase64()},decode(n){return x1(n,!1)}}:b1);var _o=zh(()=>h0(d0(6),p0("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_")));var v1=E({group:v,tenure:L,hints:M(Ce),invites:M(ce(v,v))}),m0=ce(wt,v1),k1=[1,2,3],zc="guildhall:",g0=4,S1={Scheme:`this is not an invite: an invite starts with "${zc}"`,Damaged:"this invite is cut s\
hort or mistyped: copy it again",Version:"this invite is for another version of Guildhall",TooLarge:"this invite is beyond the limits of one"},xr=class extends Error{failure;name="LinkError";constructor(e){
super(S1[e]),this.failure=e}};function w0(n){return _o.encode(At(n,Le(b.link(n)).subarray(0,g0)))}function Xc(n){let{last:e,web:t=null}=n,r=e?[se(v,e),...t===null?[]:[se(me,t)]]:[];return zc+w0(At(se(
m0,[1+r.length,n]),...r))}function Yr(n){if(!ot(n,A.pasteBytes))throw new xr("TooLarge");let e=n.split(new RegExp(zc,"i"));if(e.length<2)throw new xr("Scheme");for(let t of e.slice(1).reverse()){let r=E1(
t);if(r)return r}throw new xr("Damaged")}function E1(n){let e=n.replace(/[^\w-]/g,""),r=_o.decode(e.padEnd(4*Math.ceil(e.length/4),"A")).subarray(0,Math.floor(e.length*6/8)),s=r.subarray(0,-g0);if(s.length>
0&&!k1.includes(s[0]??0)&&w0(s)===e)throw new xr("Version");let o=O1(r);if(!o||!(zc+e).startsWith(Xc(o)))return null;if(o.hints.length>A.hints||!o.hints.every(fn)||o.invites.length>A.entries)throw new xr(
"TooLarge");if(!ot(o.web??"",A.addressBytes))throw new xr("TooLarge");return o}function O1(n){try{let e=new gn(n),[t,r]=m0.read(e);return{...r,last:t===1?null:v.read(e),web:t<3?null:me.read(e)}}catch{
return null}}function A1(n){let[,e,t]=/^([!-+\--~]+):(\d+)$/.exec(n)??[];return!e||n.length>A.addressBytes||Number(t)>65535?null:{host:e.replace(/^\[(.*)\]$/,"$1"),port:Number(t)}}function fn({addresses:n}){
return n.length>=1&&n.length<=A.addresses&&n.every(A1)}var M1=7168;function Bo(n){return n.kind==="Loss"&&n.value.order===null}function As(n){return n.kind==="Loss"&&n.value.order?.value.overrules||null}function br(n){return n.kind==="Loss"&&n.value.order?.
value.settles||null}function Ms({group:n,lastStrong:e},t){return{version:Dr,group:n,after:e,server:t,overrules:null,settles:null}}function Yh(n,e){let t=n?.settles?.owner_keys.at(-1)??e.provisions.owner_key;
return n?.overrules??{owner:n?.settles?.owner??e.owner,owner_key:t}}function y0(n,e){if(x(e.kind!=="Genesis"&&e.kind!=="Later","Chain.Link"),e.kind==="Handoff")return R1(n,e);if(e.kind==="Loss")return L1(
n,e);if(e.kind==="Amendment")return T1(n,e);let[{change:t,witness:r},{provisions:s,current:o}]=[e,n],{owner:i}=t.value,a=()=>Bt(s.owner_key,b.ownerChange,t)&&_t(o.key,b.witness(t),r);return{named:t.value,
holds:a,owner:i,provisions:{...s,owner_key:i}}}function R1({provisions:n,tenures:e,current:t},{succession:r,release:s}){let{order:o,key:i}=r.value,{server:a,tenure:c}=o.value;x(c===e.length,"Chain.Lin\
k");let l=()=>Bt(n.owner_key,b.order,o)&&Bt(a,b.succession,r)&&_t(t.key,b.release(r),s),f=n.standby===a?null:n.standby,u={server:a,key:i,loss:t.loss,copied:null};return{named:o.value,holds:l,begins:u,
provisions:{...n,standby:f}}}function C1({records:n},e){let t=null;for(let r of n){if(r.kind==="Loss"&&t===e)return!0;let s=r.kind==="Amendment"?r.amendment.value.change:null;s?.kind==="Standby"&&(t=s.
value)}return t===e}function L1(n,e){let{group:t,last:r,provisions:s,tenures:o,current:i}=n,{tenure:a,server:c,key:l,number:f,copied:u,order:h,entrustment:d}=e.value,[{owner:p,owner_key:m},{overrules:g,
settles:w}]=[Yh(h?.value,n),{...h?.value}],y=f>i.loss&&f<=n.records.length+M1;if(x(a===o.length&&y&&!(g&&w),"Chain.Link"),h){let R=b.lossOrder(Ms(n,c)),$=d!==null||C1(n,c)||o.some(P=>P.server===c);x($&&
b.lossOrder({...h.value,overrules:null,settles:null})===R,"Chain.Link")}else x(s.has_standing_order&&!s.standby&&i.server===c,"Chain.Link");let k={version:Dr,group:t,previous:r,tenure:a,server:c},S=()=>Bt(
c,b.loss,e)&&(!h||Bt(m,b.lossOrder,h))&&(d===null||_t(i.key,b.entrustment(k),d)),I={server:c,key:l,loss:f,copied:u},T=s.has_standing_order&&(g?.has_standing_order??w?.keeps_standing_order??!0);return{
named:e.value,holds:S,begins:I,owner:p,provisions:{owner_key:m,has_standing_order:T,standby:null}}}function T1({provisions:n,current:e},{amendment:t,consent:r,witness:s}){let{change:o}=t.value,i=o.kind===
"Standby"?o.value:null;x(i===null==(r===null),"Chain.Link");let a=()=>Bt(n.owner_key,b.amendment,t)&&_t(e.key,b.amendmentWitness([t,r]),s)&&(i===null||r===null||_t(i,b.consent(t),r));if(o.kind==="Late\
r")return{named:t.value,holds:a,provisions:n};let c={StandingOrder:"has_standing_order",Standby:"standby",OwnerKey:"owner_key"}[o.kind];return{named:t.value,holds:a,provisions:{...n,[c]:o.value}}}function vr(n){return n.flatMap(e=>e.kind==="Genesis"?b.charter(e.charter.value):e.kind==="Handoff"?b.order(e.succession.value.order.value):e.kind==="Owner"?b.ownerChange(e.change.value):e.kind==="Ame\
ndment"?b.amendment(e.amendment.value):e.kind==="Loss"&&e.value.order?b.lossOrder(e.value.order.value):[])}function Yc(n){if(n.kind==="Genesis")return[n.charter.value.owner];if(n.kind==="Owner")return[
n.change.value.owner];let e=n.kind==="Amendment"?n.amendment.value.change:null,t=e?.kind==="OwnerKey"?e.value:As(n)?.owner_key;return t?[t]:br(n)?.owner_keys??[]}function x0(n){return n.records.flatMap(
Yc).filter((e,t,r)=>e!==r[t-1])}function Jc(n,e){let[t,r]=[x0(n),x0(e)];return r.every((s,o)=>s===t[o])?t.slice(r.length):null}function kr(n,e){let t=n.partsFrom(e),r=t!==null&&[n,e].some(o=>o.records[t]?.
kind==="Loss"),s=vr(e.records).at(-1);return n.provisions.owner_key===e.provisions.owner_key||r&&Jc(n,e)!==null||vr(n.records).some(o=>o===s)}function Jh(n,e){let[t,r]=[n.contest(e),n.partsFrom(e)];if(t!==
"Undecided"||r===null)return t==="Longer"||t==="Wins";let s=b0(e,r)>b0(n,r);return n.provisions.owner_key===e.provisions.owner_key?s:kr(e,n)||s&&!kr(n,e)&&!k0(n,r)}function v0(n,e){return n.contest(e)===
"Undecided"&&(Jh(n,e)||kr(n,e))}function k0(n,e){let t;return n.records.some((r,s)=>(t=Yc(r).at(-1)??t,s>=e&&br(r)!==null&&t===n.provisions.owner_key))}function b0(n,e){let t=n.records.slice(e).filter(
c=>!Bo(c)),r=t.findLast(c=>c.kind==="Loss")?.value.number??0,s=t.flatMap(c=>c.kind==="Loss"?b.record(c):vr([c])),o=n.tenures.findLastIndex(({record:c})=>n.hashes.indexOf(c)<e),i=new Set(n.tenures.slice(
o).map(({server:c})=>c)).size>1;return[...[Number(k0(n,e)),r,Number(i),s.length].map(c=>`${c}`.padStart(10,"0")),...s].join()}var S0=4;function E0(n,e){let t=e.flatMap(o=>{let i=n.partsFrom(o),a=kr(o,n)&&!kr(n,o)&&Jc(o,n)||[];return i===null?[]:{rival:o,fork:i,keys:a}}),[r]=t.sort((o,i)=>i.keys.length-o.keys.length),s=r?.keys.
length?r.rival:n;return{left:I1(n,t),carried:_1(n,t,s),owner:s.owner,owner_keys:r?.keys??[],keeps_standing_order:t.every(({rival:o})=>!kr(s,o)||o.provisions.has_standing_order)}}function I1(n,e){let t=e.
flatMap(({rival:s,fork:o})=>{let i=s.records.slice(o);return[...[...vr(i).reverse(),...Qh(i).flatMap(a=>a.left)].entries()]});return[...new Set(t.sort(([s],[o])=>s-o).map(([,s])=>s))].slice(0,Math.ceil(
C0(n)/S0))}function _1(n,e,t){let r=Math.floor(Zc(n)/S0);return e.flatMap(({rival:s,fork:o})=>{let i=se(M(xt),s.records.slice(o)).length<=r/e.length,a=s.records.findLastIndex(l=>i||Yc(l).length>0);if(a<
o||s.provisions.owner_key!==t.provisions.owner_key)return[];let c=se(M(xt),s.records.slice(o,a+1));return c.length>r&&s.last!==t.last?[]:(r-=c.length,{shared:o,records:c})})}function O0(n,{left:e,carried:t,
owner:r,owner_keys:s},o){if(e.length>C0(n)||L0(t)>Zc(n))return!1;let[i,a]=[t.map(o),s.at(-1)??n.provisions.owner_key];if(!i.every(l=>l?.provisions.owner_key===a))return!1;if(s.length===0)return r===n.
owner;let[c]=i;return c?.owner===r&&kr(c,n)&&`${Jc(c,n)}`==`${s}`}function A0(n,e,t){let r=vr(e.records).at(-1);return!!r&&n.left.includes(r)&&(M0(n,r)||kr(t(),e))}function M0({carried:n},e){let t=n.flatMap(
_i);return vr(t).includes(e)||Qh(t).some(r=>M0(r,e))}function _i(n){return Te(M(xt),n.records)}function Zh(n,e){let t=r=>R0([r]).some(s=>_i(s).some(o=>b.record(o)===e||t(o)));return n!==null&&(n.has(e)||
n.records.some(t))}function R0(n){return n.flatMap(e=>As(e)??br(e)?.carried??[])}function Zc({records:n}){return A.overruledBytes-L0(R0(n))}function C0({records:n}){return A.leftOrders-Qh(n).reduce((e,t)=>e+
t.left.length,0)}function L0(n){return n.reduce((e,t)=>e+t.records.length,0)}function Qh(n){return n.flatMap(e=>br(e)??[])}function T0(n){return n}var ed=2,er=class n{group;records;owner;provisions;tenures;current;hashes;constructor(e,t,r,s,o,i,a){this.group=e,this.records=t,this.owner=r,this.provisions=s,this.tenures=o,this.current=i,this.hashes=
a}static verify(e,t){x(t.length<=A.records,"Chain.TooLong");let[r,...s]=t;x(r?.kind==="Genesis"&&b.record(r)===e,"Chain.Genesis");let{charter:o,key:i,signature:a}=r,{version:c,owner:l,server:f}=o.value,
u={owner_key:l,has_standing_order:c===ed,standby:null};x(c===Dr||u.has_standing_order,"Chain.Version");let h={number:0,server:f,key:i,owner:l,record:e,loss:0,copied:null};return new n(e,[r],l,u,[h],h,
[e]).extend(s,[()=>Bt(l,b.charter,o)&&_t(f,b.founding([o,i]),a)])}static merge(e,t,{skipped:r,records:s}){return x(r<=(t?.records.length??0),"Chain.Link"),t?(x(r+s.length<=A.records,"Chain.TooLong"),x(
t.fork({skipped:r,records:s})===null,"Chain.Conflict"),t.extend(s.slice(t.records.length-r),[])):n.verify(e,s)}get last(){return this.hashes.at(-1)??this.group}has(e){return this.hashes.includes(e)}continues(e){
return this.tenures.findLast(t=>t.record===e)?.loss===this.current.loss}get epoch(){let e=this.tenures.find(({loss:t})=>t===this.current.loss)??this.current;return Number.parseInt(e.record.slice(0,8),
16)}followedBy(e){try{return n.merge(this.group,this,{skipped:this.records.length,records:e})}catch(t){if(t instanceof De||t instanceof ft)return null;throw t}}rival(e){let t=this.fork(e);if(!t)return null;
let r=e.records.slice(t-e.skipped),[s,o]=[this.records[t],r[0]],i=this.upTo(t),a=i.followedBy(r);if(!a||!s||!o)return null;if(s.kind==="Loss"||o.kind==="Loss")return{chain:a,signer:i.current,evidence:null};
let c=se(jr,{kind:"Branches",group:this.group,records:i.records,first:s,second:o});return{chain:a,signer:i.current,evidence:c}}contest(e){let t=this.partsFrom(e);if(t===null)return e.records.length>this.
records.length?"Longer":"Known";let[r,s]=[this,e].map(i=>i.records.slice(t).every(Bo));if(!r&&e.overrules(this,t))return"Wins";if(!r)return s||this.overrules(e,t)?"Loses":"Undecided";let o=e.current.loss-
this.current.loss;return!s||o>0||o===0&&e.last>this.last?"Wins":"Loses"}partsFrom(e){let t=this.hashes.findIndex((r,s)=>r!==(e.hashes[s]??r));return t<0?null:t}get lastStrong(){return this.hashes[this.
records.map(Bo).lastIndexOf(!1)]??this.group}overrules(e,t){let{lastStrong:r}=e,s=(o,i)=>{let a=i>=t&&br(o);return a&&A0(a,e,()=>this.upTo(i+1))};return I0(this.records.slice(t)).some(o=>b.record(o)===
r)||this.records.some(s)}admitsOverruling(e){let t=e.records.length<=Zc(this)?this.carriedRival(e):null;return t?.owner===e.owner&&t.provisions.owner_key===e.owner_key&&t.provisions.has_standing_order===
e.has_standing_order&&(this.records.slice(e.shared).every(Bo)||this.provisions.owner_key===e.owner_key)}carriedRival(e){try{let[t,r]=[e.shared,_i(e)];return t>0&&this.fork({skipped:t,records:r})===t?this.
upTo(t).followedBy(r):null}catch(t){if(t instanceof De||t instanceof ft)return null;throw t}}fork({skipped:e,records:t}){let r=this.hashes.slice(e,e+t.length),s=t.slice(0,r.length).findIndex((o,i)=>b.
record(o)!==r[i]);return s<0?null:e+s}upTo(e){let t=n.verify(this.group,this.records.slice(0,1));return this.records.slice(1,e).reduce((r,s)=>r.link(s,[]),t)}extend(e,t){let r=e.findIndex(o=>wh(o).some(
Gn))+1||e.length,s=e.slice(0,r).reduce((o,i)=>{let a=As(i);x(!a||o.admitsOverruling(a),"Chain.Link");let c=br(i);return x(!c||O0(o,c,l=>o.carriedRival(l)),"Chain.Link"),o.link(i,t)},this);return x(t.every(
o=>o()),"Chain.Signature"),kn(e.slice(0,r).flatMap(wh)),s}link(e,t){let{named:r,holds:s,begins:o,owner:i=this.owner,provisions:a}=y0(this,e);x(r.group===this.group&&r.previous===this.last,"Chain.Link"),
x(r.version===Dr,"Chain.Version"),t.push(s);let c=b.record(e),l=o?{...o,number:this.tenures.length,owner:i,record:c}:this.current,f=o?[...this.tenures,l]:this.tenures,[u,h]=[[...this.records,e],[...this.
hashes,c]];return new n(this.group,u,i,a,f,l,h)}};function I0(n){return n.flatMap(t=>As(t)??[]).map(_i).flatMap(t=>[...t,...I0(t)])}function Qc(n){let{hint:e,name:t,web:r}=n.value;return fn(e)&&ot(t,A.
labelBytes)&&ot(r??"",A.addressBytes)&&Bt(e.server,b.card,n)?n:null}var Bi={request:500,tail:2e3},Rs=[3e4,6e4],td=[6e4,12e4],Jr=5e3,tl=[1500,2e3],nl=6e4,nd=5e3,rl=5e3;function Hn(n){return 2e3<<Math.min(n,3)}function rd(n,e=Jr){return Math.min(20*2**Math.max(n-1,0),e)}
function sd(n,e){return Math.floor(n*e/65536)}var el=class{now;random;group;decisions=[];wake=1/0;constructor(e,t,r){this.now=e,this.random=t,this.group=r}decide(e){this.decisions.push([this.group,e])}hasCome(e){
return e>this.now&&(this.wake=Math.min(this.wake,e)),e<=this.now}after([e,t]){return this.now+e+sd(t-e,this.random)}afterBackoff(e,t){let r=rd(e,t),s=Math.max(r-Jr*4/5,0);return this.after([s,r-s])}};var od=2**31-1;function Lt(n,e){return An(new Promise(()=>{}),n,e).then(()=>{})}function An(n,e,t){return new Promise((r,s)=>{let o=c=>l=>{clearTimeout(a),t.removeEventListener("abort",i),c(l)},i=()=>o(
s)(t.reason),a=setTimeout(o(r),Math.min(Math.max(e,0),od),null);t.addEventListener("abort",i),n.then(o(r),o(s)),t.aborted&&i()})}async function ut(n,e,t){t.throwIfAborted();let r=new AbortController;try{
return await An(Promise.race(n(r.signal)),e,t)}finally{r.abort()}}function W(){return new AbortController().signal}function Cs(n,e){return rd(n,e)*Math.random()}function sl(n,e){return Lt(Cs(n,3e4),e).
catch(()=>{})}async function ol(n,e,t){for(let r=-1/0;n()>r;){r=n();for(let s of[r-performance.now(),e(),0])n()<=r&&await Lt(s,t)}}var id={first:350,margin:100,page:1e4},Ls=A.statusPeriodMs*1.5,il=class{rtt=null;lastBytes=new Map;open=new Set;timeoutMs(e="live"){return e==="history"?id.page-Ls:this.rtt?this.rtt.smoothed+Math.max(
this.rtt.variation*4,id.margin):id.first}sample(e){let t=Math.min(e,this.timeoutMs()*2),{smoothed:r,variation:s}=this.rtt??{smoothed:t,variation:t*2/3};this.rtt={smoothed:(r*7+t)/8,variation:(s*3+Math.
abs(r-t))/4}}},al=class{path;dueAt;own=new AbortController;address;outcome;isLate=!1;byteBefore;constructor(e,t,r,s,o){this.path=e,this.dueAt=o;let{own:i}=this;this.address=r.address,this.byteBefore=e.
lastBytes.get(r.address),e.open.add(this),i.signal.addEventListener("abort",()=>e.open.delete(this)),s.signal.addEventListener("abort",()=>i.abort(s.signal.reason),{signal:i.signal}),this.outcome=this.
run(t,{...r,signal:i.signal},s)}get heardAt(){let e=this.path.lastBytes.get(this.address);return e&&e!==this.byteBefore?e.at:-1/0}async run(e,t,{heard:r,isInterim:s}){let[{path:o,address:i},a]=[this,performance.
now()],c=u=>{o.sample(u),this.dueAt=Math.max(this.dueAt,performance.now()+2*u+A.firstStatusMs)},[l,f]=[0,!1];try{let u=Mg(e.call({...t,connected:c}),d=>{l++===0&&t.lane==="live"&&o.sample(performance.
now()-a),o.lastBytes.set(i,{at:performance.now()}),f||r?.(d)}),h=async(d,p,m)=>{let g=performance.now()+d+Ls-A.statusPeriodMs,w=()=>Math.max(g,this.heardAt+Ls),y=async S=>{for(let I=-1;I!==l;await m(S))
await ut(T=>[ol(w,()=>o.timeoutMs(),T),p(T)],1/0,S),I=l},k=await ut(S=>[u.next(),y(S)],1/0,t.signal);if(!k)throw new Error("the tail fell silent");return k.value??null};for(;;){let{value:d}=await u.next();
if(t.signal.throwIfAborted(),!d)throw new Error("the response had no answer");if(d.kind==="Problem"&&d.value.kind==="Unavailable")throw Oo(d.value);if(f=!s?.(d,i)&&d.kind!=="Status",f)return{address:i,
first:d,next:h}}}catch(u){return this.own.abort(),new tt(i,u,l>0)}}};var _0={bytesPerSecond:16e3,mostSeconds:4},B1=256,No=class extends Error{},cl=class{transport;hasHome;links=new Map;constructor(e,t){this.transport=e,this.hasHome=t}to(e,t){let r=t.filter(a=>a.server===
e),s=[...new Set(r.flatMap(a=>this.transport.addresses(a)))],o=`${e}@${s}`;this.links.size>=B1&&!this.links.has(o)&&this.links.clear();let i=this.links.get(o)??new Ni(this.transport,e,s,this.hasHome);
return this.links.set(o,i),i}},Ni=class n{transport;server;addresses;isCrowded;path=new il;order=[];preferred=0;constructor(e,t,r,s=!1){this.transport=e,this.server=t,this.addresses=r,this.isCrowded=s;
let o=Math.floor(Math.random()*4294967295);for(let i=[...r];i.length>0;)i.push(...i.splice(0,o%i.length)),o=Math.floor(o/i.length),this.order.push(...i.splice(0,1))}at(e){return new n(this.transport,this.
server,[e])}avoid(e){this.order[this.preferred]===e&&(this.preferred=(this.preferred+1)%this.order.length)}disconnect(e=this.addresses){for(let t of e)this.transport.disconnect?.(this.server,t)}async call(e,t){
let r=t.wanted?[se(ce(wt,ct),[ic,se(Sm,t.wanted)])]:[],s=At(Uint8Array.of(oi),se(vm,e),...r),o=new Set,i=async c=>{for(let l=performance.now()+B0(s);;l=performance.now())await this.untilSilent(o,()=>l+
Ls,t,c),t.silent?.()},a=async c=>{let l=({address:f})=>(this.transport.inLineUntil?.(this.server,f)??0)>0;for(;;)await Lt(2*A.statusPeriodMs,c),[...o].some(l)&&t.inLine?.()};try{return await ut(l=>[this.
ask(s,o,t,l),i(l),a(l)],1/0,t.signal)}finally{for(let c of o)c.own.abort(),t.isErrand&&c.heardAt<0&&this.avoid(c.address)}}async ask(e,t,r,s){let[{path:o,server:i},{lane:a="live",isErrand:c,isUrgent:l}]=[
this,r],f=new Map;for(let u=0,h=0;;){let p=[...this.order.slice(this.preferred),...this.order.slice(0,this.preferred)].find(y=>!f.has(y)&&![...t].some(({address:k})=>k===y)),m;if(p!==void 0){let y=((o.
rtt?A.firstStatusMs:0)+o.timeoutMs())*2**Math.min(u,2),k=c?1/0:this.isCrowded&&!l||a==="history"?Ls:y-o.timeoutMs(),S=performance.now()+B0(e)+k,I=new al(o,this.transport,{server:i,address:p,lane:a,body:e},
r,S);t.add(I),m=I}else if(t.size>0)f.clear(),m={dueAt:performance.now()+Cs(++h,2*A.statusPeriodMs),isLate:!1};else throw new re([...f.values()]);let g=y=>this.untilSilent(t,()=>m.dueAt,r,y),w=await ut(
y=>[...[...t].map(k=>k.outcome.then(()=>k)),g(y)],1/0,s);if(w){let y=await w.outcome;if(t.delete(w),!(y instanceof tt))return this.win(y,t);this.avoid(w.address),f.set(w.address,y);let k=y.cause instanceof
So&&t.size===0;if(c&&y.wasHeard||k||y.cause instanceof Tc)throw new re([...f.values()])}else p!==void 0&&([m.isLate,u]=[!0,u+1],this.avoid(p))}}untilSilent(e,t,{lane:r},s){let o=({address:a,heardAt:c})=>Math.
max(c+Ls,this.transport.inLineUntil?.(this.server,a)??0);return ol(()=>Math.max(t(),...[...e].map(o)),()=>this.path.timeoutMs(r),s)}win(e,t){this.preferred=this.order.indexOf(e.address);for(let{own:r,
address:s,isLate:o,heardAt:i}of t){r.abort();for(let a of this.path.open)o&&i<0&&a.address===s&&a.own.abort(new No);this.disconnect([s])}return e}};function B0({length:n}){return Math.min(Math.floor(n/
_0.bytesPerSecond),_0.mostSeconds)*1e3}function ll(n){if(n.kind==="Problem")throw Oo(n.value);return n}async function un(n,e,t,r){let s="Silent",o=()=>{s="Waiting"};try{return await ut(a=>[n({signal:a,
isErrand:!0,heard:o}).then(()=>!0)],e,t)?{outcome:"Answered",errors:[]}:{outcome:s,errors:[new tt(`${r?.addresses}`,"no answer")]}}catch(i){let a=i instanceof re?i.errors:[new tt(`${r?.addresses}`,i)];
return{outcome:a.some(({cause:l})=>it(l,"Busy")||it(l,"Unavailable"))?"Waiting":"Failed",errors:a}}}var Hi=E({commits:St,messages:St});function Ho(n){return{...n,isLeft:!0}}function Pn(n){return{commits:n,messages:n}}function H0(n,e,t,r,s){let o=i=>s.reduce((a,{position:c})=>he(c)===he(a)?c+1n:a,i);
switch(e){case"Full":return{commits:r,messages:nt(r,n.messages)};case"Messages":return{commits:n.commits<n.messages?n.commits:o(t),messages:r};case"Heads":{let i=o(n.commits);return{commits:i,messages:nt(
i,o(n.messages))}}}}function P0(n,e){return e&&n!=="Full"?"Messages":"Full"}function U0(n,e,t,r){return r?t<e.messages&&!(n.commits<=t&&t<n.messages):t<e.commits}function ad({commits:n,messages:e},t){
return{commits:qe(n,t),messages:qe(e,t)}}function cd({commits:n,messages:e},t){return{commits:nt(n,t),messages:nt(e,t)}}function Ts(n,e,t=e){return n&&{...n,...ad({...n,commits:qe(n.commits,t)},e)}}function D0(n,e){
return n&&{...n,commits:e.renumbered(n.commits),messages:e.renumbered(n.messages)}}function ld(n,e,t){return N0(e,n)?t:N0(t,n)||N1(e,n)?e:H1(e,t)}function N0(n,e){return n?.commits===e?.commits&&n?.messages===
e?.messages&&n?.isLeft===e?.isLeft}function N1(n,e){return!n||!e?e!==void 0&&!e.isLeft:n.commits<e.commits||n.messages<e.messages}function H1(n,e){if(!n||!e)return n??e;let t={commits:nt(n.commits,e.commits),
messages:nt(n.messages,e.messages)};return[n,e].some(r=>r.isLeft&&r.messages===t.messages)?Ho(t):t}function qe(n,e){return n<e?n:e}function nt(n,e){return n>e?n:e}var F0=32,P1=200n,Sr=2n**64n-1n,Pi=E({stream:v,position:j,id:v,tenure:L}),fl=class{streams=new Map;floors=new Map;trees=new Map;superseded=[];of(e){return this.streams.get(e)??[]}all(){return[...this.
streams.values()].flat()}clear(){for(let e of[this.streams,this.floors,this.trees])e.clear()}add(e){if(this.of(e.stream).some(({id:r,isOwn:s})=>s&&r===e.id&&!e.isOwn))return;let t=this.of(e.stream).filter(
({id:r})=>r!==e.id);this.streams.set(e.stream,[...t,e].sort((r,s)=>Number(r.position-s.position))),e.position<this.floor(e.stream)&&this.setFloor(e.stream,e.position)}receive(e,t){this.superseded.includes(
t.id)||(this.removeAncestors(e),this.add(t))}removeAncestors({stream:e,position:t,tree:r}){let s=this.trees.get(e);if(!s)return;let o=this.within(e,s.size,t);if(s.size+BigInt(o.length)!==t)return;let i=o.
reduce((a,{id:c})=>a.push(c),s);i.root()===r&&(this.remove(e,a=>o.includes(a)),this.trees.set(e,i),this.superseded=[...this.superseded,...o.map(({id:a})=>a)].slice(-A.entries))}remove(e,t){let r=this.
of(e).filter(s=>!t(s));if(r.length>0)this.streams.set(e,r);else for(let s of[this.streams,this.floors])s.delete(e)}floor(e){return this.floors.get(e)??0n}setFloor(e,t){t===Sr&&this.trees.delete(e),this.
within(e,0n,t).length>0?this.floors.set(e,t):this.floors.delete(e)}hidden(){return[...this.floors].map(([e,t])=>this.within(e,0n,t))}within(e,t,r){return this.of(e).filter(({position:s})=>t<=s&&s<r)}oldestWindow(e,t,r){
let s=this.within(e,t,r).map(({position:a})=>a),[o=0n]=s,i=s.findLast(a=>a<o+P1);return i===void 0?null:{kind:"From",start:o,count:Number(i-o)+1}}};var j0=4096,U1=E({record:v,position:j}),fd=E({losses:M(j),base:j}),ud=({losses:n,base:e})=>new Wr(n,e),K0=E({numberings:M(ce(v,fd)),aside:M(ce(U1,Pi))});function $0(n,e){return(n.current.loss>0||e.current.
loss>0)&&!e.continues(n.current.record)}var ul=class{numberings=new Map;aside=[];numbering(e){return this.numberings.get(e)??Wr.PLAIN}setAside(e,t){for(let r of t){let s=e.tenures[r.tenure];s&&this.aside.
push([{record:s.record,position:Ie(s,r.position)},r])}this.aside=this.aside.slice(-j0)}follow(e,t,r){let s=this.aside.filter(([o,i])=>i.stream===t&&D1(o,e,r));return s.length>0&&(this.aside=this.aside.
filter(o=>!s.includes(o))),{survivors:s.map(([,o])=>o),rewind:this.renumber(t,r)}}renumber(e,t){let r=this.numbering(e);return t.base>0n?this.numberings.set(e,t):this.numberings.delete(e),q0(r,t)}saved(){
return{numberings:[...this.numberings],aside:this.aside}}merge(e,{numberings:t,aside:r}){let s=new Map(t.map(([c,l])=>[c,ud(l)])),o={ours:new Map,theirs:new Map},i=e&&Ie(e.current,0n);for(let c of new Set(
[...s.keys(),...this.numberings.keys()])){let[l,f]=[this.numbering(c),s.get(c)??Wr.PLAIN],u=l.base!==i&&(f.base===i||f.base>l.base),h=u?this.renumber(c,f):q0(f,l);h!==null&&o[u?"ours":"theirs"].set(c,
h)}let a=new Set(this.aside.map(([,{id:c}])=>c));return this.aside=[...this.aside,...r.filter(([,{id:c}])=>!a.has(c))].slice(-j0),o}};function q0(n,e){let t=n.parting(e);return t===null||e.position(t)-
t>n.base?null:qe(n.position(t),e.position(t))}function D1({record:n,position:e},t,r){return t.has(n)&&r.has(e)}var Ui=5e3,F1=2e3,Po=class{user;group;isServedAfter;silences=new Map;chain=null;hints=[];web=null;leastTenure=0;wanted=null;hasChangedBranch=!1;evidence=null;isKnownAtHome=!1;changed=()=>{};breaks=0;crossed=(e,t)=>{};signedLookup=null;constructor(e,t,r=()=>!1){
this.user=e,this.group=t,this.isServedAfter=r}want({tenure:e,last:t=null,web:r=null}){this.web=r,[this.leastTenure,this.wanted]=[e,t],this.noteWanted()}noteWanted(){!this.wanted||!Zh(this.chain,this.wanted)||
(this.chain?.has(this.wanted)||(this.leastTenure=0),this.wanted=null)}follows({tenure:e,last:t}){return this.tenure>=e&&(!t||t===this.wanted||this.chain?.has(t)===!0)}expect(e,t){this.leastTenure=Math.
max(this.leastTenure,e);let r=new Map([...t,...this.hints].map(s=>[hd(s),s]));this.hints=[...r.values()].slice(0,A.hints),this.changed()}get card(){return(this.chain&&this.user.cards.get(this.chain.current.
server))??null}get usable(){return this.chain&&!this.wanted&&this.chain.current.number>=this.leastTenure?this.chain:null}get known(){return{skipped:0,records:this.chain?.records??[],card:this.card}}get tenure(){
return Math.max(this.leastTenure,this.chain?.current.number??0)}isRelay(e){return e!==null&&e!==this.chain?.current.server}get authority(){return this.usable&&this.user.links.to(this.usable.current.server,
this.sources())}learn(e,t){let r=this.chain?.rival(e);if(!r)return this.take(this.merged(e),e.card);let s=this.chain?.contest(r.chain);if(s==="Wins")return this.take(r.chain,e.card);if(s==="Loses")throw new Jn;
if(this.evidence=r.evidence??this.evidence,(this.wanted&&Zh(r.chain,this.wanted)||t===this.chain?.current.server)&&!this.isServedAfter(r.signer.number))return this.take(r.chain,e.card);throw this.wanted&&
e.card&&fn(e.card.value.hint)&&this.expect(0,[e.card.value.hint]),new gr(r.evidence)}merged(e){try{return er.merge(this.group,this.chain,e)}catch(t){let r=t instanceof De&&["Chain.Link","Chain.Conflic\
t"].includes(t.failure),s=e.records.some(({kind:i})=>i==="Loss")||(this.chain?.current.loss??0)>0,o=this.hasChangedBranch||s&&e.skipped>1;throw r&&o?new Error("its chain continues another branch"):t}}take(e,t){
this.hasChangedBranch||=this.chain!==null&&!e.has(this.chain.last);let r=this.card?.value.hint,s=this.chain;this.chain=e,s?.contest(e)==="Wins"&&(this.leastTenure=Math.min(this.leastTenure,e.current.number)),
s&&$0(s,e)&&(this.breaks++,this.crossed(s,e)),this.noteWanted();let{server:o}=e.current;if(r&&r.server!==o&&this.expect(0,[r]),t?.value.hint.server===o&&t.value.serial>(this.card?.value.serial??-1n)){
let i=Qc(t);i&&this.user.cards.set(o,i)}return this.changed(),e}get savedHints(){let{homeHint:e}=this.user;return!e||this.hints.some(t=>hd(t)===hd(e))?this.hints:[...this.hints.slice(0,A.hints-1),e]}sources(){
let e=this.card?.value;return e?[{...e.hint,web:e.web},...this.hints]:[...this.hints]}get held(){return{known:this.chain?.records.length??0,last:this.chain?.last??null}}lookup(e){let{key:t}=this.user,
r=[...this.card?[this.card.value.hint]:[],...this.hints].slice(0,A.hints),{group:s,tenure:o}=this,i=this.wanted?{known:0,last:this.wanted}:this.held,a={user:t.public,home:e,group:s,...i,tenure:o,hints:r,
certificate:t.credential},c=b.lookup(a);return this.signedLookup?.digest!==c&&(this.signedLookup={digest:c,lookup:t.signed(b.lookup,a)}),this.signedLookup.lookup}async locate(){let{home:e}=this.user,t=[];
for(let r of[...e?[e]:[],...this.searchLinks()]){let s=await this.askOnce(r);if(s.length===0&&this.usable)return this.usable;t.push(...s)}throw Es(t)}searchLinks(){let e=this.user.links.to(ue,[{server:ue,
web:this.web}]);return[...this.sourceLinks(),...e.addresses.length>0?[e]:[]]}sourceLinks(){return this.sources().map(t=>this.user.links.to(t.server,[t])).filter(({addresses:t})=>t.length>0)}async ask(e,t){
let r=e===this.user.home?{kind:"Lookup",value:this.lookup(e.server)}:{kind:"Chain",group:this.group,...this.held},s=ll((await e.call(r,t)).first);x(s.kind==="Chain","Shape");let o=this.chain?.rival(s.
value)?.chain,i=o?.tenures.some(({copied:a,record:c})=>a!==null&&!this.chain?.has(c));if(o&&i&&this.chain?.contest(o)==="Undecided"&&await this.show(e),this.learn(s.value,e.server),!this.usable)throw new Jn}async show(e){
let t={kind:"Witness",group:this.group,chain:this.known,statement:null};await un(({signal:r})=>e.call(t,{signal:r}),F1,W())}async askOnce(e){let t=Math.min(Ui,this.user.timeLimitMs),{errors:r}=await un(
({signal:s})=>this.ask(e,{signal:s}),t,W(),e);return e!==this.user.home&&e.server!==this.chain?.current.server&&e.disconnect(),r}};function hd({server:n,addresses:e}){return`${n}@${e}`}function Uo(n,e){let{joined:t,floor:r,demoted:s,naming:o}=n;return{...n,joined:e.position(t),floor:e.position(r),demoted:s===null?null:e.position(s),naming:o&&{...o,position:e.position(o.position)}}}function j1(n,e){
let{origin:t}=n;return{...n,origin:t&&{...t,position:e.position(t.position)}}}function q1(n,e){let t=n.naming&&{...n.naming,position:e.position(n.naming.position)};return{...n,naming:t,created:e.position(
n.created)}}var W0={Roster:Uo,Bans:(n,e)=>e.position(n),Invites:j1,Channels:q1};function hl(n,e){let t=e?Xn(e.content):"Message";if(t!=="Message"&&t!=="Purge")return n;let r=t==="Purge"&&e&&e.version>=lt;return BigInt.asUintN(64,n+1n+(r?1n<<40n:0n))}function Do(n){return BigInt.asUintN(
40,n)}function Is(n){return Do(n)-(n>>40n)}function dl(n){return 1n<<BigInt(n)}function G0({level:n,start:e}){return e+dl(n)}function K1(n,e){let t=[];for(let r=n;r<e;){let s=0;for(;r%dl(s+1)===0n&&r+dl(s+1)<=e;)s++;t.push({level:s,start:r}),r+=
dl(s)}return t}var tr=class n{peaks;static EMPTY=new n([]);constructor(e){this.peaks=e}get size(){let e=this.peaks.at(-1);return e?G0(e):0n}root(){let e=ue;for(let t of this.peaks)e=t.root??=b.treeRoot(
[e,t.hash]);return e}push(e,t=0){let r=[...this.peaks],s={level:t,start:this.size,hash:e};for(let o=r.at(-1);o?.level===s.level;o=r.at(-1))r.pop(),s={level:o.level+1,start:o.start,hash:b.treeNode([o.hash,
s.hash])};return new n([...r,s])}fill(e,t){if(e<this.size||e>=1n<<53n)return null;let r=K1(this.size,e);return r.length!==t.length?null:t.reduce((s,o,i)=>s.push(o,r[i]?.level),this)}descendsFrom(e,t){
let r=this.peaks.map(G0).find(o=>o>=e.size);return(r===void 0?null:e.fill(r,t))?.peaks.every((o,i)=>o.hash===this.peaks[i]?.hash)??!1}};function V0(n,e,{position:t,peaks:r,...s}){let o=tr.EMPTY.fill(t,r);return x(o,"Link.Peaks"),{group:n,stream:e,tree:o,...s}}function Di(n){return{stream:n.stream,position:n.tree.size-1n,id:n.previous}}
function Tt(n){return{stream:n.stream,position:n.position,id:b.commit(n)}}function nr(n,e){return n.stream===e?.stream&&n.position===e.position&&n.id===e.id}function pl(n,{header:e,peaks:t,closing:r},s){
if(n.position>=s.tree.size-1n||!nr(Tt(e),n))return!1;let o=tr.EMPTY.fill(n.position,t);return o?.root()===e.tree&&s.tree.descendsFrom(o.push(n.id),r)}function _s(n){return n.tenure+(n.class==="Seal"?1:
0)}function z0(n,e,t,r){let{stream:s,messages:o,time:i}=e,a=b.commit(e);return{group:n,stream:s,tree:t.push(a),previous:a,roots:r,messages:o,tenure:_s(e),time:i}}function dd(n,e,t,r){return x(t?.size===
e.position&&t.root()===e.tree,"Link.Peaks"),x(b.state(r)===e.state,"Link.Roots"),z0(n,e,t,r)}function X0(n,{positions:e,subtrees:t,last:r,changes:s}){let o=e.start===n.tree.size?n.tree.fill(e.end-1n,t):
null;x(o,"Link.Peaks");let i=s.reduce(J0,n.roots);return r.kind==="Id"?{...n,tree:o.push(r.value),previous:r.value,roots:i}:(x(r.value.time>=n.time,"Link.Time"),dd(n.group,r.value,o,i))}function Y0(n,e){
x(e.time>=n.time,"Link.Time");let{group:t,stream:r,tree:s}=n,o=e.kind!=="Withheld";x(!o||dr(e.entry)===(e.kind==="Stripped"),"Link.Text");let i=o?Xn(e.entry.content):"Message",a=e.changes??[],c=({kind:h})=>ne(
r)&&(h==="Citation"||h==="Extensions");x(i!=="Message"||a.every(c),"Link.Roots");let l=W1(n.roots,a),f=o?zt(t,r,e.entry):ue,u={stream:r,position:s.size,previous:n.previous,tree:s.root(),tenure:o&&e.entry.
content.kind==="Loss"?e.entry.content.tenure:n.tenure,time:e.time,class:i,messages:hl(n.messages,o?e.entry:null),state:b.state(l),author:o?Rt(e.entry):e.author,entry:o?b.signedEntry([f,e.entry.signature]):
e.entry};return{header:u,digest:f,tip:z0(t,u,s,l)}}var $1=["Settings","Roster","Bans","Invites","Channels","Citation","Extensions"];function W1(n,e){let t=n,r=-1;for(let s of e){let o=$1.indexOf(s.kind),
i=J0(t,s);x(o>r&&b.state(i)!==b.state(t),"Link.Roots"),[t,r]=[i,o]}return x(t.citation>=n.citation&&t.members<ro,"Link.Roots"),t}function J0(n,e){switch(e.kind){case"Settings":return{...n,settings:e.value};case"\
Roster":return{...n,roster:e.root,members:e.members};case"Bans":return{...n,bans:e.value};case"Invites":return{...n,invites:e.value};case"Channels":return{...n,channels:e.value};case"Citation":return{
...n,citation:e.value};case"Extensions":return{...n,extensions:e.value}}}function ml(n,e,t=b.statement){let r=n.tenures[e.value.tenure];return x(r,"Tenure"),x(e.value.group===n.group&&Bt(r.key,t,e),"Signature"),e}function gl(n,e){let t=n.tenures[e.value.tenure]?.key,r=t&&e.
value.heads.length>1&&Bt(t,b.flatStatement,e);return ml(n,e,r?b.flatStatement:b.statement)}function Un(n,e,t){x(t.value.tenure===n.current.number,"Tenure");let r=ml(n,t);return x(r.value.request===e,"\
OtherRequest"),kn(kc(r.value)),r}var G1=5;function Z0(n,{tenure:e,time:t,signature:r},s){let o={group:n.group,tenure:e,time:t,request:null,heads:[],verdicts:[{kind:"Overloaded"}]};return e===n.current.
number&&Math.abs(t-s)<=G1&&Bt(n.current.key,b.statement,{value:o,signature:r})}function Q0(n,e,t){return t.kind!=="Verdicts"||!t.value.value.verdicts.some(({kind:r})=>r==="Joined")?!1:(Un(n,b.ask(e),t.
value),!0)}function ew(n,e,t){x(t.kind==="Verdicts","Shape");let r=Un(n,b.submit(e),t.value),s=Nt(r);x(s.length===e.entries.length,"Shape");let o=e.entries.map((i,a)=>{let c=s[a];if(c?.kind==="Refused")
return fr(c.value);x(c?.kind==="Committed","Shape");let l=c.value;x(l.stream===i.stream&&l.entry===vg(n.group,i),"Receipt"),x(l.class===Xn(i.entry.content)&&l.author===Rt(i.entry),"Receipt"),x(!nw(l)||
i.entry.content.kind==="Decline","Receipt");let f=n.tenures[l.tenure];return x(f,"Receipt"),{...Tt(l),position:Ie(f,l.position)}});return{statement:r,results:o}}function Zr(n,e,t){x(t.kind==="Verdicts",
"Shape");let r=Un(n,b.ask(e),t.value),[{heads:s},o]=[r.value,Nt(r)];return x(s.length===0&&o.length===1,"Shape"),{statement:r,verdict:o[0]}}function wl(n,e,t){let{statement:r,verdict:s}=Zr(n,e,t);return x(
s?.kind==="Refused"||s?.kind==="Handoff","Shape"),{statement:r,verdict:s}}function yl(n,e,t){x(t.kind==="Verdicts","Shape");let r=Un(n,b.ask(e),t.value);return x(Nt(r).length===0,"Shape"),{statement:r}}
function pd(n,e=[]){return{kind:"Check",held:b.heldHeads(n.map(({id:t})=>t).sort()),channels:e.toSorted()}}function tw(n,e,t,r){x(r.kind==="Verdicts","Shape");let s=Un(n,b.ask(e),r.value),[{heads:o},i,
{operation:a}]=[s.value,Nt(s),e];return i.length===0?{statement:s,heads:o}:(x(o.length===0&&i.length===1&&i[0]?.kind==="Current","Shape"),x(a.kind==="Check"&&a.held===pd(t).held,"Shape"),{statement:s,
heads:t})}function nw({state:n}){return n===ue}function Fi({verdicts:n}){return n.flatMap(e=>e.kind==="Committed"&&!nw(e.value)?[e.value]:[])}function Mn({value:n}){return[...n.heads,...Fi(n).map(e=>Tt(
e))]}function rw(n,e,t){let[{operation:r},{statement:s,verdict:o}]=[e,Zr(n,e,t)];x(r.kind==="Own"&&o?.kind==="Own","Shape");let[i,a]=[o.value,r.from+BigInt(A.ownSlots)];return x(i.every(([c],l)=>c>(i[l-1]?.[0]??
r.from-1n)&&c<a),"Shape"),{statement:s,own:i}}function md({reader:n,requester:e},t){return[...n.heads.values(),...e.ledger.receipts.all()].filter(s=>s.tenure>t)}function ji(n,e,t){let{directory:r,reader:s}=n,o=r.chain?.rival(e),i=o&&r.chain?.contest(
o.chain);if(i==="Loses")return;if(!o||i==="Wins")return void r.learn(e);if(r.evidence=o.evidence,!t)return;let a=o.evidence?md(n,o.signer.number):[];r.take(o.chain,e.card);for(let c of a)s.giveUp(c,0n);
if(a.length>0)throw new ze(o.evidence)}var Bs=120;function qi({kind:n}){return n==="Message"?n:["Ban","Kick","Purge","Retract","Revoke"].includes(n)?"Removal":"Other"}function xl(n){return qi(n)!=="Removal"&&!["Join","Accept","SetHome"].includes(
n.kind)}function bl(n){return!on(n)&&!an(n)&&n.kind!=="Create"}function Rn({content:n,annex:e}){return on(n)||n.kind==="Create"?null:e.turn}var rr=0;function sw(n,e){return n==="StaleChain"&&e?"Renew":["NoSuchTarget","WrongKey"].includes(n)&&e?"Sign":["DeadlinePassed","Unsettled"].includes(n)?"Keep":n==="DeadlineTooFar"||n==="WrongTurn"?"\
Sign":"Fail"}function vl(n){return!["DeadlinePassed","NotMember","Unsettled"].includes(n)}function ow(n,e){return e>1?"Split":n==="Length"||n==="Circles"?"Fail":"Keep"}var iw=["Lost","Doubtful","Unsee\
n","Kept"];function aw(n,e,t){return!n||e===!1?"Lost":e?"Kept":t?"Doubtful":"Unseen"}function Ki(n,e){return e!==null&&String(se(_n,n))===String(se(_n,e))}function cw(n,e,t){return e<=n?"Keep":t?"Sign":
"Fail"}function lw(n){let e=n.findIndex(([t,r])=>t!==n[0]?.[0]||r!==n[0][1]);return e<0?n.length:e}function fw(n,e){return(Number(n.isDiscarded)-Number(e.isDiscarded)||n.signings-e.signings||n.changes-
e.changes)>0}var V1=de({Waiting:{},Sent:{record:v,position:St},Refused:{refusal:Za},Unknown:{},Lost:{},Discarded:{},OverQuota:{quota:Yu}}),z1=E({position:St,time:L,stream:v,record:v}),gd={id:me,number:j,signings:L,
changes:L,stream:v,authorHash:v,since:St,lastDeadline:L,status:V1,addressed:_(It)},uw=E({...gd,isPlain:Ee,kind:Mt("Message","Removal","Other"),unanswered:_(St),intent:_(_n),landings:M(z1),isMoot:Ee,judged:_(
v),isTold:Ee}),Ns={addressed:null,intent:null},kl={...Ns,status:{kind:"Discarded"}},wd={unanswered:null,intent:null,landings:[],isMoot:!1,judged:null,isTold:!1};function $i(n,e){let{stream:t,entry:r}=e,
s=Rt(r);return{...wd,id:n??s,number:0n,signings:0,changes:0,stream:t,authorHash:s,since:0n,lastDeadline:r.deadline,status:{kind:n===null?"Unknown":"Waiting"},addressed:e,isPlain:n===null,kind:qi(r.content)}}
var Qr=({isPlain:n,id:e})=>`${Number(n)}${e}`,ht=({status:n})=>n.kind==="Waiting",es=({addressed:n})=>n?.entry.deadline??rr,ts=n=>es(n)!==rr,Er=n=>Pt(n)?.kind==="Create";function Pt({addressed:n,intent:e}){
return n&&(e??n.entry.content)}function hn({addressed:n}){return n!==null&&Xn(n.entry.content)==="Purge"}function Hs({status:n,isMoot:e,isTold:t}){return!["Waiting","Sent","Discarded"].includes(n.kind)&&
!e&&!t}function Sl(n){let e=Pt(n);return e?.kind==="Message"?e.body.length:e?.kind==="Purge"?16*e.ranges.length:e?.kind==="Set"&&e.value.kind==="Key"?e.value.value?.length??0:0}function Dn({addressed:n}){
return{unanswered:null,addressed:!n||n.entry.deadline===rr?n:{...n,entry:{...n.entry,deadline:rr}}}}function El({addressed:n}){if(n?.entry.content.kind!=="Join")return{...Ns,isMoot:!0};let[{stream:e,entry:t},
r]=[n,n.entry.content];if(!r.profile.name)return{};let s={...r,profile:{...r.profile,name:""}},o={...t.annex,covers:t.annex.covers.map(()=>null)};return{unanswered:null,addressed:{stream:e,entry:{...t,
content:s,annex:o,deadline:rr}}}}function Ol({status:n},{position:e,stream:t,record:r}){return n.kind==="Discarded"?{}:{status:{kind:"Sent",record:r,position:e},stream:t,isTold:!1}}function Wi(n,e){let{
position:t,stream:r,record:s}=e;return n.some(o=>o.position===t&&o.stream===r&&o.record===s)?n:[...n,e].sort((o,i)=>Number(o.position-i.position))}function hw(n,e){let t=({status:a,signings:c,changes:l})=>({
isDiscarded:a.kind==="Discarded",signings:c,changes:l}),[r,s]=fw(t(n),t(e))?[n,e]:[e,n],o={...r,number:e.number};o.authorHash===s.authorHash&&(o={...o,landings:s.landings.reduce(Wi,o.landings),isMoot:o.
isMoot||s.isMoot},s.isMoot&&!s.addressed&&(o={...o,...Ns}));let i=a=>[a.number,a.signings,a.changes,a.status.kind,a.addressed?.entry.signature,es(a),a.unanswered,a.landings.length,a.isMoot,a.judged,a.
isTold].join();return i(o)===i(n)?n:o}var dw=n=>ts(n)||n.landings.length>0;function X1({streams:n},e){return n.find(({state:t})=>t.head.stream===e)}function Y1({storedMember:n,numbering:e},t){return n.floor<=e.index(t)}var Al=class{parts;searched=new Map;constructor(e){
this.parts=e}async review(e){let{keeper:t,reader:r,directory:s}=this.parts,o=e.due().length>0||e.isUnsure||[...e.queues().values()].flat().some(dw);o&&await t.persist();let i={breaks:s.breaks,hasSnapshot:o,
searched:new Set,failures:[]};if(!o)return i;let a=await r.probe(W());if(await this.parts.erasures.readUnfollowed(a),i.breaks!==s.breaks)return this.review(e);this.parts.requester.fates.reviewed=i.breaks;
for(let c of e.due())this.takeUp(c);for(let[c,l]of e.queues()){let f=l.filter(dw);try{f.length>0&&await this.search(c,f,a,i.breaks);for(let{authorHash:u}of f)i.searched.add(u)}catch(u){if(u instanceof
re)throw u;i.failures.push(u)}}return i}takeUp(e){let{record:t,fates:r,user:s}=this.parts.requester,o=r.of(e)==="Doubtful"?"Unknown":"Lost";t.change(e,r.judging(hn(e)||!s.asksBeforeRepeating&&Pt(e)?"W\
aiting":o))}hasMetLoss(e){let{chain:t,fates:r,user:s}=this.parts.requester,o=e.addressed&&e.unanswered!==null&&ts(e)?Rn(e.addressed.entry):null;return s.asksBeforeRepeating&&e.kind==="Message"&&o!==null&&
o!==t?.epoch&&!r.isJudged(e)}async search(e,t,r,s){let{reader:o,requester:i}=this.parts,a=X1(r,e)??await this.parts.erasures.readChannel(e,r);if(a&&(await this.readFor(e,t,s),a=await o.read(e,{kind:"F\
rom",start:0n,count:0},W())),s!==i.breaks)return;let{record:c,fates:l}=i;l.settle();for(let f of t){let u=c.latest(f);if(!u||!ht(u)||u.signings!==f.signings)continue;let h=Pt(u);if(u.isMoot||!h){c.change(
u,{status:{kind:"Lost"},isMoot:!0});continue}if(this.hasMetLoss(u)){c.change(u,l.judging("Unknown"));continue}let d=an(h)?0:es(u),p=cw(d,r.statement.value.time,this.isWhole(u,a));p!=="Keep"&&c.change(
u,p==="Sign"?Dn(u):{status:{kind:"Unknown"},isTold:!1})}}isWhole(e,t){let r=Pt(e)?.kind;return hn(e)&&e.judged?!0:t?e.unanswered===null||Y1(t,e.unanswered):r==="Join"||r==="Accept"?!0:r==="Create"?!e.
isPlain:e.unanswered===null&&this.parts.requester.fates.of(e)==="Lost"}async readFor(e,t,r){let{reader:s,requester:o}=this.parts,{record:i,fates:a}=o,c=t.some(({isPlain:m})=>m)?i.all():[],l=[...t,...c.
filter(m=>m.stream===e&&a.isDue(m))],f=({authorHash:m,since:g,addressed:w})=>{let y=this.searched.get(m);return y?.breaks===r&&y.stream===e?y.next:qe(g,(w&&i.retractedBy(w.entry)?.unanswered)??g)},u=l.
map(f).reduce(qe),h=l.filter(({landings:m})=>m.length>0),d=h.length>0?1/0:Math.max(...l.map(es)),p=l.every(({kind:m})=>m==="Message");for await(let m of s.pages(e,u,2n**64n-1n,W(),{ofMessages:p}))if(this.
parts.erasures.noteCommits(r,m),u=(m.at(-1)?.position??u-1n)+1n,m.some(({header:g})=>g.time>d))break;for(let m of this.searched.keys())i.find(m)||this.searched.delete(m);for(let{authorHash:m}of h)this.
searched.set(m,{breaks:r,stream:e,next:u})}};var ns=2n**64n-1n;function Ot(n){return{kind:"Before",end:ns,count:n}}function pw(n){return{kind:"MessagesBefore",start:0n,end:ns,count:n}}function Ps({kind:n}){return n==="From"||n==="MessagesFrom"}function Gi({
kind:n}){return n==="MessagesFrom"||n==="MessagesBefore"}function mw({kind:n}){return n==="MessagesBefore"}function yd(n,e){let t="start"in n?{...n,start:e(n.start)}:n;return"end"in t?{...t,end:e(t.end)}:
t}function Us(n,e,t){let r=a=>a<e?e:a>t?t:a,[s,o]=[yd(n,r),BigInt(Math.min(n.count,A.slots))];if(s.kind==="From")return{start:s.start,end:r(s.start+o)};if(s.kind==="Before")return{start:r(s.end-o),end:s.
end};let i=Ps(n)?s.start:s.end;return o===0n||s.end<s.start?{start:i,end:i}:s}function gw(n,e,t){let r=Math.min(n.count,A.slots);return e-t>=r+A.pageOthers?0:Math.max(r-t,0)}var J1=8,xd=class extends Error{position;name="NotPurged";constructor(e){super(`nothing was purged: position ${e} holds an application key, or a name or a topic from 0.4.0 or before, which no purge ca\
n take`),this.position=e}};async function ww({reader:n},e,t){let r=t.filter(({start:s,end:o})=>o===s+1n).map(({start:s})=>s);for(;r.length>0;){let s=r.splice(0,J1),o=await Promise.all(s.map(i=>n.read(
e,{kind:"From",start:i,count:1},W()))).catch(()=>null);if(!o)return;for(let{position:i,entry:a}of o.flatMap(({page:c})=>c))if(s.includes(i)&&a&&pg(a))throw new xd(i)}}async function Ml(n,e,t){let[r,s]=[
n.requester.losses.numbering(e),[]];for(let o of t)for(let i of r.survivors(o))i.end-i.start===1n&&o.end-o.start>1n&&await Z1(n,e,i.start)||s.push(i);return s}async function Z1({reader:n},e,t){let{page:[
r],state:s,member:o}=await n.read(e,{kind:"From",start:t,count:1},W());if(r?.position!==t)return t<o.floor;if(!r.entry?.annex.covers.some(Boolean))return!1;let{author:i}=r.entry;return(await n.members(
e,[i],W())).get(i)?.naming?.position===t||s.settings.namings.some(c=>c?.position===r.index)}function Vi({reader:n,requester:e},t){let r=n.heads.get(t),s=r&&e.chain?.tenures[r.tenure];return s?Ie(s,r.position):0n}async function bd(n,e,t,r){let[{record:s,fates:o},i]=[n.requester,Pt(e)];if(!e.addressed||
!i)return;let{signer:a}=e.addressed.entry.annex;if((a.kind==="Certified"?a.value.number:0)<n.user.key.keys.number&&e.landings.length>0&&(i.kind==="Invite"||i.kind==="Offer"))return s.change(e,{status:{
kind:"Lost"},isMoot:!0});let l=Q1(n,e)??await e2(n,e.stream,{...e.addressed.entry,deadline:t,content:i});if(r!==n.requester.breaks)return;if("kind"in l)return s.change(e,{...o.judging("Lost"),status:l,
isTold:l.kind==="Lost"});let[f,u]=[yw(n,e.stream,l),Er(e)?0n:Vi(n,e.stream)];s.change(e,{addressed:f,stream:f.stream,authorHash:Rt(f.entry),intent:l.content===i||Ki(l.content,i)?null:i,since:e.signings>
0||e.isPlain?qe(e.since,u):u,unanswered:u,lastDeadline:t,signings:e.signings+1})}function Q1({reader:n,requester:e,directory:t},{isPlain:r,stream:s}){let o=i=>!i.isPlain&&i.stream===s&&e.fates.of(i)===
"Unseen";return r||n.heads.has(s)||!e.record.all().some(o)?null:{kind:"Refused",refusal:n.heads.has(t.group)?"NoAccess":"NotMember"}}function yw({user:{key:n},directory:{group:e}},t,r){let s={...r,annex:{
...r.annex,signer:n.signerOf(r.content,t===e)}},o=s.content.kind==="Create"?pr(e,s):t;return{stream:o,entry:{...s,signature:n.sign(zt(e,o,s))}}}async function e2(n,e,t){let{requester:r,reader:s}=n,[{chain:o,
record:i},a]=[r,r.losses.numbering(e)],c=o!==null&&a.base>0n&&a.base===Ie(o.current,0n),[{content:l,salt:f},u]=[t,bl(t.content)?o?.epoch??0:null];if(l.kind==="Purge"&&c){if(l={kind:"Purge",ranges:await Ml(
n,e,l.ranges)},l.ranges.length===0)return{kind:"Lost"}}else if(l.kind==="Retract"&&c&&!a.has(l.position)){let h=i.retractedBy(t)?.landings.find(d=>a.has(d.position))?.position;if(h===void 0)return{kind:"\
Lost"};l={...l,position:h}}else if(on(l)){let h=await r.turnFor(e,l);if(typeof h=="string")return{kind:"Refused",refusal:h};if(["Join","Accept"].includes(l.kind)&&h>(t.annex.turn??-1))return{kind:"Los\
t"};u=h}else if(l.kind==="Create"&&e!==n.directory.group)u=o?.current.number??null;else if(an(l)){let{state:h}=await s.read(e,Ot(0),W());f=f.slice(0,16)+Rc(h.tip.tree.size).slice(16)}return{...t,content:l,
salt:f,annex:{...t.annex,turn:u}}}function xw(n,{addressed:e,landings:t},r){if(!e)return!1;let[{stream:s,entry:o},{chain:i,losses:a}]=[e,n.requester];if(r==="StaleChain"&&o.content.kind==="Create")return o.
annex.turn!==i?.current.number;if(r==="StaleChain")return Rn(o)!==null&&Rn(o)!==i?.epoch;if(r==="WrongKey")return t.length>0&&yw(n,s,o).entry.signature!==o.signature;let[{content:c},l]=[o,a.numbering(
s)];return r!=="NoSuchTarget"||l.base===0n?!1:c.kind!=="Purge"?c.kind==="Retract"&&!l.has(c.position):!Ki(c,{...c,ranges:c.ranges.flatMap(f=>l.survivors(f))})}var t2=49152,n2=4,r2=5,Cl=class{parts;reviewer;constructor(e){this.parts=e,this.reviewer=new Al(e)}async rounds(e){let t;for(let[r,s]=[e.work(),0];r>0;r=e.work())if(t=(await this.round(e)).at(-1),s=e.
work()<r?0:s+1,s>r2)throw new re([new Error("the authority gives no final verdict")]);return this.parts.hastenOutbox(),t??null}async round(e){let[{requester:t,keeper:r},s]=[this.parts,await this.reviewer.
review(e)];await this.signFronts(e,s);let o=new Set(Rl(e,s).flat().filter(ts));if(await r.persist(),e.isBehind||s.breaks!==t.breaks)return this.parts.hastenOutbox(),[];let i=Rl(e,s).map(l=>bw(l,f=>o.has(
f))).values(),a=[],c=async()=>{for(let l of i)await this.send(l,s.breaks).then(f=>a.push(...f),f=>s.failures.push(f))};if(await Promise.all(Array.from({length:n2},c)),await r.persist(),s.failures.length>
0)throw s.failures[0];if(e.held().length>0)throw new cn;return a}async signFronts(e,t){let{requester:r,reader:s}=this.parts,o=a=>t.hasSnapshot||Er(a)||s.heads.has(a.stream);(!r.time.isKnown||![...e.queues().
values()].flat().every(o))&&await s.probe(W());let i=r.deadline();for(let a of Rl(e,t))try{for(let c of a.filter(l=>!ts(l)))await bd(this.parts,c,Math.max(i,c.lastDeadline+1),t.breaks)}catch(c){t.failures.
push(c)}for(let a of Rl(e,t).flat().filter(ts))r.record.change(a,{unanswered:a.unanswered??Vi(this.parts,a.stream)})}async send(e,t){let[{requester:r,reader:s},[o]]=[this.parts,e];if(!o)return[];await s.
makeRoomForReceipt(o.stream,W(),performance.now());let i=e.flatMap(({addressed:c})=>c??[]),a;try{a=await r.submit(i,{signal:W()},!0)}catch(c){if(!(c instanceof vt))throw c;let l=ow(c.quota.kind,e.length);
if(l==="Keep")throw c;return l==="Fail"&&r.record.change(o,{status:{kind:"OverQuota",quota:c.quota}}),this.send(e.slice(0,e.length>>1),t)}for(let[c,l]of a.entries())typeof l=="string"?await this.noteRefusal(
e[c],l,t):this.parts.spotChecks?.noteReceipt({...l,position:he(l.position)});return await this.parts.erasures.notePurged(i,a),a.filter(c=>typeof c!="string")}async noteRefusal(e,t,r){let[{record:s},o]=[
this.parts.requester,sw(t,xw(this.parts,e,t))];o==="Renew"?(await bd(this.parts,e,es(e),r),this.parts.hastenOutbox()):o==="Sign"?s.change(e,{...Dn(e),lastDeadline:t==="DeadlineTooFar"?0:e.lastDeadline}):
o==="Fail"&&s.change(e,{...t==="NotMember"?{}:Dn(e),status:{kind:"Refused",refusal:t}})}};function bw(n,e){let t=n.findIndex(r=>!e(r));return n.slice(0,t<0?void 0:t)}function Rl(n,{searched:e}){let t=r=>[
es(r),r.addressed&&ts(r)?Rn(r.addressed.entry):null];return[...n.queues().values()].map(r=>{let s=0;return bw(r.slice(0,Math.min(lw(r.map(t)),A.entries)),o=>{let i=s<t2;return s+=Sl(o),i&&!o.isMoot&&(o.
landings.length===0||e.has(o.authorHash))})})}var s2=32,o2=32;function kd({tenures:n}){return n.flatMap(({loss:e,copied:t})=>t===null?[]:[[e,t]])}var vw=E({edition:L,loss:L,start:j,dates:M(ce(j,L)),rises:M(ce(j,Hi))}),vd=n=>Ie({loss:n},0n),Ds=class n{edition;loss;start;dates;rises;constructor({
edition:e=0,loss:t,start:r,dates:s=[],rises:o=[]}){[this.edition,this.loss,this.start,this.dates,this.rises]=[e,t,r,[...s],[...o]]}noteDelivery(e,t){this.start=qe(this.start,e);let r=this.dates.findLastIndex(
([o])=>o<=e),s=this.dates[r];s?.[0]!==e&&(s?.[1]===t&&sn(s[0])===sn(e)?this.dates[r]=[e,t]:this.dates.splice(r+1,0,[e,t]),this.dates.length>s2&&this.dates.splice(this.leastTelling(),1))}leastTelling(){
let e=this.dates.at(-1)?.[1]??0,t=this.dates.slice(2).map(([r,s],o)=>{let[i,a]=this.dates[o],c=Math.floor(Math.abs(s-a)*2**16/(Math.abs(e-a)+1));return sn(i)===sn(r)?c:c+2**48});return t.indexOf(Math.
min(...t))+1}noteRise(e,{commits:t,messages:r}){let s=([a,c])=>a-e||c.commits-t||c.messages-r;if(this.rises.some(a=>s(a)===0n))return;this.rises.splice(this.rises.findLastIndex(a=>s(a)<0n)+1,0,[e,{commits:t,
messages:r}]);let[o,i]=this.rises;o&&i&&this.rises.length>o2&&this.rises.splice(0,2,[i[0],o[1]])}fallTo(e){let[t]=this.rises.splice(this.rises.findLastIndex(([r])=>r<=e)+1);return t&&this.edition++,t}get end(){
return(this.dates.at(-1)?.[0]??-1n)+1n}hasMet({start:e,end:t}){return this.dates.some(([r])=>e<=r&&r<t)}settleShown(e,t){let r=[{start:0n,end:t.position(0n)},{start:vd(e+1),end:vd(sn(this.dates.at(-1)?.[0]??
0n)+1)}].filter(s=>this.hasMet(s));return this.dates=this.dates.filter(([s])=>t.has(s)),[this.loss,this.edition]=[e,this.edition+1],r}settleUnseen(e){let t=c=>c===0||e.some(([l])=>l===c),r=t(this.loss)?
this.loss:0,s=([c,l])=>t(sn(c))&&e.every(([f,u])=>f<=Math.max(sn(c),r)||l<u),o=this.dates.findIndex(c=>!s(c)),i=o<0?void 0:this.dates.splice(o).at(-1);[this.loss,this.edition]=[e.at(-1)?.[0]??0,this.edition+
1];let a=this.dates.at(-1);return i&&{start:a?a[0]+1n:this.start,end:vd(sn(i[0])+1)}}merged(e){let t=e.edition-this.edition||e.loss-this.loss;if(t!==0)return t>0?new n(e):this;this.start=qe(this.start,
e.start);for(let r of e.dates)this.noteDelivery(...r);for(let r of e.rises)this.noteRise(...r);return this}};var i2=1024,Fs=class{streams=new Map;left=new Map;trails=new Map;constructor(e){if(!e)return;let t=e.saved();for(let[r,s]of[...t.left,...t.cursors])this.set(r,s);this.mergeTrails(t.trails)}get isResumed(){
return this.streams.size+this.left.size>0}get count(){return this.streams.size}get(e){return this.streams.get(e)}progress(e){return this.streams.get(e)??this.left.get(e)}set(e,t){if(t===this.progress(
e)||(this.left.delete(e),t&&!t.isLeft?this.streams.set(e,t):this.streams.delete(e),!t?.isLeft))return;this.left.set(e,t);let[r]=this.left.keys();if(r&&this.left.size>i2)for(let s of[this.left,this.trails])
s.delete(r)}rewind(e,t,r){this.set(e,Ts(this.progress(e),t,r))}mergeTrails(e){for(let[t,r]of e)this.trails.set(t,this.trails.get(t)?.merged(r)??new Ds(r))}saved(){return{cursors:[...this.streams],left:[
...this.left],trails:[...this.trails]}}},Sd=class extends Fs{kept;bases=new Map;handling=null;loss=0;constructor(e){super(e),this.kept=e}trailsOf(e,t){return[this.trails,this.kept.trails].map(r=>{let s=r.
get(e)??new Ds({loss:this.loss,start:t});return r.set(e,s),s})}noteDelivery(e,t){for(let r of t[0]?this.trailsOf(e,t[0].position):[])for(let{position:s,header:o}of t)r.noteDelivery(s,o.time)}confirmLosses(){
this.kept.mergeTrails(this.trails)}move(e,t){this.bases.has(e)||this.bases.set(e,this.progress(e)),this.set(e,t)}confirm(){let{bases:e,handling:t,kept:r}=this;for(let[s,o]of e){let i=t?.stream===s,a=i?
Ts(this.progress(s),t.position):this.progress(s);r.set(s,ld(o,r.progress(s),a)),i?e.set(s,a):e.delete(s)}}rewind(e,t,r){super.rewind(e,t,r),this.bases.has(e)&&this.bases.set(e,Ts(this.bases.get(e),t,r))}},
Fo=class{kept=new Fs;released=new Fs;session=null;isCleared=!1;rewinds=new Map;openSession(){return this.confirm(),this.isCleared=!1,this.session=new Sd(this.kept),this.session}confirm(){this.session?.
confirm()}clear(){[this.kept,this.isCleared]=[new Fs,!0]}leave(e){let t=this.kept.get(e);t&&this.kept.set(e,Ho(t))}rewind(e,t,r=t){this.rewinds.set(e,Ts(this.rewinds.get(e),t,r)??{commits:r,messages:t});
for(let s of[this.kept,this.released,this.session])s?.rewind(e,t,r)}renumber(e,t){for(let r of[this.kept,this.released,this.session])r?.rewind(e,t,t)}merge(e,t){for(let[s,o]of t?.ours??[])this.renumber(
s,o);let r=this.isCleared?[this.released]:[this.kept,this.released];for(let[s,o]of[...e.left.map(([i,a])=>[i,Ho(a)]),...e.cursors]){let[i,a]=[this.rewinds.get(s),t?.theirs.get(s)],c=a===void 0?o:Ts(o,
a),l=i===void 0?c:Ts(c,i.messages,i.commits);for(let f of r)f.set(s,ld(void 0,f.progress(s),l))}for(let s of r)s.mergeTrails(e.trails)}release(){this.released=new Fs(this.kept)}saved(e="kept"){return{
...this[e].saved(),isResumed:this[e].isResumed}}};function kw(n,{recovery:e,appointment:t,number:r,key:s,signature:o}){return[[n,b.appointment([n,e]),t],[e,b.certificate({user:n,number:r,key:s}),o]]}function Sw({author:n,content:e,annex:{signer:t},signature:r},s,o){
let i=t.kind==="Certified"?t.value:null,a=[...i?kw(n,i):[],...e.kind==="Certify"||e.kind==="CertifyAtHome"?kw(e.user,e.certificate):[]];if(e.kind==="Rehome"){let{user:l,recovery:f,residence:u}=e;a.push(
[f,b.residence({...u,user:l}),u.signature])}let c=l=>!o.has(l.join())&&o.add(l.join());return[[i?.key??n,s,r],...a.filter(c)]}var a2={ReadOnly:"read_only",SlowS:"slow_s",NoCircles:"no_circles",Guarded:"guarded",Heir:"heir",Closed:"closed",Locked:"locked"};function Ll(n,e){let{content:t,version:r}=e;if(t.kind==="Create")return{
...n,guarded:r>=lt};if(t.kind==="Set"&&t.value.kind==="Rule"){let{kind:o,value:i}=t.value.value;return{...n,[a2[o]]:i}}return n.heir&&(t.kind==="PassOwnership"||Yn(e)===n.heir)?{...n,heir:null}:n}function Ew(n){
if(n.kind==="Channel")return n.value.kind!=="Archive";if(n.kind!=="Set")return["Message","Create","Join","SetName","SetProfile","Invite","Offer","Accept"].includes(n.kind);let{kind:e,value:t}=n.value;
return e==="Name"||e==="Topic"||e==="Key"&&t!==null}function Ed(n){return n.kind!=="Purge"?n.kind==="Set"&&n.value.kind==="RetentionS":n.ranges.reduce((e,{start:t,end:r})=>e+he(r)-he(t),0n)>A.purgePositions}
function Tl(n){return n.kind!=="Set"?n.kind==="SetRole"||n.kind==="PassOwnership":n.value.kind==="Rule"&&["Guarded","Heir","Closed"].includes(n.value.value.kind)}function Ow(n,e,t){return n.closed&&Ew(
e)?"GroupClosed":n.locked&&t==="Member"&&Ew(e)?"Locked":n.read_only&&t==="Member"&&e.kind==="Message"?"ReadOnly":n.guarded&&t!=="Owner"&&Ed(e)?"Guarded":null}function Aw({content:{kind:n},annex:e}){return n===
"Message"||["Join","SetName","SetProfile"].includes(n)&&e.covers[0]?.kind==="Salt"}var Il=n=>[`Owner ${n}`,`Moderator ${n}`];function _l({author:n,content:e}){return e.kind==="Expire"?`Retention ${e.retention_s}`:Ed(e)?`Eraser ${n}`:Tl(e)?`Owner ${n}`:e.kind==="Purge"||e.kind==="Set"?
`Moderator ${n}`:null}function Cw(n,e){if(!e?.startsWith("Eraser"))return n.has(e);let t=r=>n.has(e.replace("Eraser",r));return t("Owner")||t("Moderator")&&n.has("Unguarded")}function Lw({author:n,content:e}){
if(e.kind==="Create")return e.history==="Full"?Il(n):[...Il(n),"Floor"];if(e.kind==="PassOwnership")return Il(e.user);if(e.kind==="SetRole")return e.role==="Moderator"?[`Moderator ${e.user}`]:[];let t=e.
kind==="Set"?e.value:null;return t?.kind==="RetentionS"&&t.value!==null?[`Retention ${t.value}`]:t?.kind==="Rule"?t.value.kind==="Guarded"&&!t.value.value?["Unguarded"]:[]:an(e)?["Floor"]:[]}function Mw({
author:n,content:e}){let t=`Moderator ${n}`;return e.kind==="Invite"?[`Invited ${e.key}`,t]:e.kind==="Offer"?[`Invited ${e.user}`,t]:e.kind==="Join"?[`Joined ${n}`,`Invited ${e.invite}`]:e.kind==="Lea\
ve"?[`Gone ${n}`,null]:e.kind==="Kick"||e.kind==="Ban"?[`Gone ${e.user}`,t]:null}function c2(n,{joined:e,joined_at:t}){return Lw(n).includes("Floor")&&kg(n)<e&&n.deadline<=t+A.deadlineS}function Tw({group:n,
records:[e]},t){let r=e?.kind==="Genesis"?e.charter.value.salt:"";return Lc(t===n?r:t)}function Rw(n,e,t,r){let[{group:s,records:o,tenures:i},a]=[n,e!==n.group&&!ne(e)],c=Tw(n,e)!==null,l=o.flatMap(p=>p.
kind==="Owner"?[p.change.value.owner]:[]),f=new Set(a?[]:[...i.map(({owner:p})=>p),...l].flatMap(Il));if(ne(e))for(let p of r??[])f.add(p);else c||f.add("Unguarded");let u=new Set(i.map(({key:p})=>p)),
h=!1,d=p=>{let[{author:m,content:g},w]=[p,Mw(p)];return w?w[1]===null||f.has(w[1]):g.kind==="Create"?a?pr(s,p)===e:m===i[0]?.owner:Cw(f,_l(p))?!0:g.kind!=="PassOwnership"||!a||!u.has(m)?!1:!c||h&&(f.has(
`Invited ${g.user}`)||f.has(`Joined ${g.user}`))};for(let p of t){let m=Mw(p),g=m?[m[0]]:Lw(p);x(g.length>0&&d(p),"Warrant");for(let y of g)f.add(y);let w=p.content.kind==="PassOwnership"?p.content.user:
Yn(p)??p.author;h||=f.has(`Owner ${w}`)&&[f,r].some(y=>y?.has(`Gone ${w}`))}return f}function l2(n,e,t){if(ne(n)){let r=t.findIndex(({content:s})=>s.kind==="Set"&&s.value.kind==="RetentionS");return r<
0?t.length:r}return e?Math.max(0,t.findIndex(({content:r})=>r.kind==="Create")):0}function Iw(n,e,t,r,s){let[o,i]=[e!==n.group&&!ne(e),Tw(n,e)],c=(!o||i!==null||t?.floor===0n?r:[]).flatMap(({entry:h})=>h?.
content.kind==="Purge"||h?.content.kind==="Expire"?[_l(h)]:[]);if(t?.floor&&i==="Full"&&x(s.some(h=>c2(h,t)),"Warrant"),c.length===0&&s.length===0)return[];let l=l2(e,o&&i!==null,s),f=l>0||ne(e)?Rw(n,
n.group,s.slice(0,l)):void 0,u=Rw(n,e,s.slice(l),f);return x(c.every(h=>Cw(u,h)),"Warrant"),s.map((h,d)=>({stream:d<l?n.group:e,entry:h}))}function Bl({stream:n,index:e,id:t}){return{stream:n,position:e,id:t}}function*Od(n,e){for(let t=0;t<e&&n.left>0;t++){let r=n.left>=2?n.number(2):Number.POSITIVE_INFINITY;if(r>n.left)return yield null;
yield n.take(r)}}function _w(n){return n.kind!=="Withheld"&&n.changes[0]?.kind==="Settings"}function Ad({entry:n},e){x(n?.content.kind!=="Expire"||n.content.retention_s===e.retention_s,"Entry")}function Md({
entry:n,index:e},{losses:t}){if(n?.content.kind!=="Missing")return;let r=t.find(s=>he(s)+1n===e);x(r!==void 0&&n.content.ranges.every(({end:s})=>s<=r),"Entry")}var rs=class{chain;signed=[];proofs=[];isOwedASlot=!1;isBeyond=!1;constructor(e){
this.chain=e}checkUnderstood(){if(this.isBeyond)throw new ft}skip(e,t,r,s=!1){x(r!=="Full"&&!this.isOwedASlot,"Skipped");let o=X0(e,t);this.isOwedASlot=t.last.kind==="Id",x(o.stream===e.stream,"Head"),
x(o.tenure===e.tenure,"Tenure");let[i,a]=[e.messages,o.messages],c=r==="Heads"||s&&Is(a)===Is(i),l=a===i||c&&Do(a)>Do(i);return x(l&&o.roots.settings===e.roots.settings,"Skipped"),o}link(e,t,r=A.slots){
return this.linkEach(e,[...Od(new gn(t),r+1)],r)}linkEach(e,t,r){x(t.length>=1&&t.length<=r,"Range");let s=e,o=t.map(i=>{x(i,"Malformed");let a=Te(im,i);x(!(this.isOwedASlot&&_w(a)),"Skipped"),this.isOwedASlot=
!1;let c=Y0(s,a),{header:l}=c,[f,u]=[this.chain.tenures[s.tenure],this.chain.tenures[l.tenure]];s=c.tip,x(f&&u,"Tenure");let[{stream:h,position:d},p,m]=[l,s.previous,s.roots.settings],g=a.kind!=="With\
held"&&a.changes.some(({kind:S})=>S==="Roster"),w=l.class!=="Message"&&l.class!=="Purge"&&!_w(a),y={stream:h,position:Ie(u,d),index:d,id:p,header:l,settingsRoot:m,isSkippable:w,changesRoster:g};if(a.kind===
"Withheld")return{...y,entry:null,purge:Ie(u,0n)+a.purge};let{content:k}=a.entry;if(k.kind==="Loss"){let S=u.copied!==null&&u.number>f.number;x(S&&k.first_lost===Ie(f,d),"Tenure")}return this.isBeyond||=
bo(a.entry).some(Gn),this.isBeyond||this.checkEntry(a.entry,l),this.signed.push({entry:a.entry,digest:c.digest}),Object.assign(y,{entry:a.entry,purge:a.kind==="Full"?null:Ie(u,0n)+a.purge})});return{tip:s,
commits:o}}checkEntry(e,t){let{content:r}=e,{group:s,tenures:o}=this.chain;if(x(e.version>=Vn&&e.version<=oo,"Malformed"),x(Eg(s,e,t),"Entry"),r.kind==="Loss"&&r.owner&&x(t.stream===s&&r.owner.user===
o[t.tenure]?.owner,"Entry"),x(!Si(r)||e.author===o[t.tenure]?.key,"Author"),r.kind!=="Seal")return;let i=o[t.tenure+1];x(r.position===t.position&&r.previous===t.previous,"Seal"),x(!i||r.server===i.server&&
i.copied===null,"Seal")}walk(e,{span:t,skips:r},s=!1){let[o,i]=[[],new gn(t.slots)],a=V0(this.chain.group,e,t.opening);for(let l of Od(new gn(r),1/0)){x(l,"Malformed");let f=Te(Xu,l),u=Math.min(Number(
f.positions.start-a.tree.size),A.slots+1),h=this.linkEach(a,[...Od(i,u)],A.slots-o.length);o.push(...h.commits),a=this.skip(h.tip,f,"Messages",s)}let c=this.link(a,i.take(i.left),A.slots-o.length);return{
tip:c.tip,commits:[...o,...c.commits],lastRun:a}}span(e,t,r=new Uint8Array,s=!1){let{tip:o,commits:i}=this.walk(e.stream,{span:t,skips:r},s);return x(e.tree.descendsFrom(o.tree,t.closing),"Head"),this.
checkUnderstood(),i}single(e,t){let[r,...s]=this.span(e,t);return x(r&&s.length===0,"Shape"),r}justify(e,t,r,s){x(r.purges.length<=s.length,"Shape");let o=r.purges.map(u=>this.single(e,u));Rd(s,o);for(let u of[
...s,...o])Md(u,t);for(let u of o)u.settingsRoot===e.roots.settings&&Ad(u,t);let[i,a]=[r.span.opening.position,s.at(-1)?.index??0n],c=({index:u})=>i<=u&&u<a,l=o.filter(c).map(u=>{let h=s[s.findIndex(({
index:d})=>d>=u.index)-1];return h&&h.settingsRoot!==u.settingsRoot?{...u,isAmongSkippedSettings:!0}:u}),f=new Map([...l,...s].map(u=>[u.index,u]));return s.splice(0,s.length,...[...f.values()].sort((u,h)=>Number(
u.index-h.index))),o.filter(u=>!c(u))}warrant(e,t,r,s){let{group:o}=this.chain;for(let{stream:i,entry:a}of Iw(this.chain,e,t,r,s)){let{author:c,content:l}=a;this.signed.push({entry:a,digest:zt(o,i,a)}),
l.kind==="Join"&&this.proofs.push([l.invite,b.admission({group:o,stream:i,user:c}),l.proof])}}async finish(){let e=new Set,t=this.signed.flatMap(({entry:r,digest:s})=>Sw(r,s,e));return x(await vc([...t,
...this.proofs]),"Author"),T0}};function Rd(n,e=[]){let t=new Map([...n,...e].map(r=>[r.index,r]));for(let r of n){if(r.purge===null)continue;let s=t.get(r.purge-(r.position-r.index));x(s&&Hw(s,r),"Wi\
thheld")}}function Bw(n){let e=({header:t,entry:r},s)=>{let o=n[s-1];return o&&hl(o.header.messages,r)!==t.messages};return n.filter(e).at(-1)}function Nw(n){let e=n.filter(({header:t})=>t.class==="Pu\
rge");return n.map(t=>{let r=t.entry&&e.find(s=>Nl(s,t));return r?{...t,entry:null,purge:r.position}:t})}function Or({entry:n},e){return n?.content.kind==="Add"?n.content.user===e?n.author:null:n?.content.
kind==="Loss"?n.content.owner?.is_admitted&&n.content.owner.user===e?n.author:null:n?.author===e&&["Create","Join","Accept"].includes(n.content.kind)?e:null}function Nl(n,e){return e.header.class==="M\
essage"&&Hw(n,e)}function Hw(n,e){let{entry:t}=n,{position:r,header:s}=e;if(!t||n.stream!==e.stream||n.index<=e.index)return!1;let{content:o}=t;switch(o.kind){case"Retract":return o.position===r&&b.author(
[t.author,o.salt_hash])===s.author;case"Purge":case"Missing":return o.ranges.some(({start:i,end:a})=>i<=r&&r<a);case"Expire":return s.class!=="Message"?!1:r<o.before&&Math.min(s.time+o.retention_s,2**
32-1)<=n.header.time;default:return!1}}var Ar=class n{requester;of;constructor(e,t){this.requester=e,this.of=t}items(){let[{of:e},t]=[this,this.requester.record.all()];if(e==="Outbox")return t.filter(({isPlain:s})=>!s);if(e==="Erasures")return t.
filter(s=>hn(s)&&(s.isPlain||s.judged||s.landings.length>0));if(e==="Passing")return t.filter(({isPlain:s,kind:o})=>!s&&o!=="Message");let r=s=>!s.isPlain&&Er(s)&&s.landings.some(({stream:o})=>o===e.stream);
return t.filter(s=>Qr(s)===Qr(e)||!e.isPlain&&r(s))}work(){return this.requester.fates.settle(),this.items().filter(ht).length+this.due().length+Number(this.isUnsure)}get isUnsure(){let{fates:e,breaks:t,
record:r}=this.requester;return e.reviewed===t?!1:this.of!=="Erasures"?this.items().some(s=>e.of(s)==="Unseen"):r.all().some(s=>s.kind==="Removal"&&["Unseen","Doubtful"].includes(e.of(s)??""))}due(){return this.
items().filter(e=>this.requester.fates.isDue(e))}get isBehind(){return this.due().length>0||(this.of==="Outbox"||this.of==="Passing")&&new n(this.requester,"Erasures").work()>0}held(){let e=this.requester.
fates.firstUndecided(),t=r=>e&&e.number<r.number&&r.addressed&&xl(r.addressed.entry.content);return this.items().filter(r=>ht(r)&&t(r))}queues(){let{fates:e}=this.requester;e.settle();let[t,r,s]=[new Map,
e.lostCircles(),new Set],o=new Set(this.held());for(let i of this.items().filter(ht))this.of!=="Erasures"&&!i.isPlain&&!Er(i)&&r.has(i.stream)||((o.has(i)||this.of==="Passing"&&i.kind!=="Removal")&&s.
add(i.stream),!s.has(i.stream)&&!t.get(i.stream)?.push(i)&&t.set(i.stream,[i]));return t}};var Cd=1024,f2=168*3600,u2=E({erasedAt:L,position:j}),Pw=M(ce(v,E({texts:M(ce(v,u2)),numbering:fd,next:_(j)}))),Hl=class{streams=new Map;add(e,t,r,s){let o=this.watch(e,t).texts;for(let[i,a]of r)o.has(
i)||o.set(i,{erasedAt:s,position:a});this.trim(s)}watch(e,t){let r=this.streams.get(e)??{texts:new Map,numbering:t,next:null};return this.streams.set(e,r),r}erasureOf(e,{stream:t,position:r,header:s,entry:o}){
let i=this.streams.get(t)?.texts.get(s.author);return!i||!o||i.position===r||o.content.kind!=="Message"&&(dr(o)||!o.annex.covers.some(Boolean))?null:o.author===e?{kind:"Retract",position:r,salt_hash:b.
salt(o.salt)}:{kind:"Purge",ranges:[{start:r,end:r+1n}]}}searchStart(e,t){let r=this.streams.get(e),s=[...r?.texts.values()??[]].map(a=>a.position).filter(a=>!t.has(a));if(!r||s.length===0)return null;
let o=r.numbering.parting(t),i=[o===null?null:t.position(o),r.next].filter(a=>a!==null);return(i.length>0?i:s).reduce(qe)}noteSearch(e,t,r){Object.assign(this.streams.get(e)??{},{numbering:t,next:r})}saved(){
return[...this.streams].map(([e,t])=>[e,{...t,texts:[...t.texts]}])}merge(e){for(let[t,{texts:r,numbering:s,next:o}]of e){let i=ud(s),a=this.watch(t,i);for(let[c,l]of r)a.texts.set(c,l);o!==null&&a.numbering.
parting(i)===null&&(a.next=nt(a.next??0n,o))}this.trim(0)}trim(e){let t=[...this.streams.values()].flatMap(({texts:s})=>[...s].map(([o,i])=>({texts:s,author:o,...i})));t.sort((s,o)=>o.erasedAt-s.erasedAt||
Number(o.position-s.position));let r=Math.max(e,t[0]?.erasedAt??0);for(let[s,{texts:o,author:i,erasedAt:a}]of t.entries())(s>=Cd||r-a>f2)&&o.delete(i);for(let[s,{texts:o}]of this.streams)o.size===0&&this.
streams.delete(s)}};function Uw(n,e){return n.find(Rt(e.entry))??n.push($i(null,e))}var Ld=n=>n.isPlain&&n.landings.length===0,Dw=({addressed:n},{entry:e})=>n?.entry.signature===e.signature;function Fw(n,e,t){let r=Uw(n,
e);if(!Ld(r)||r.unanswered!==null&&Dw(r,e))return!1;let[s,o]=[e.entry.deadline,r.signings+1];return n.change(r,{status:{kind:"Unknown"},unanswered:t,addressed:e,lastDeadline:s,signings:o}),Pl(n,e.entry),
!0}function Pl(n,e){let t=n.retractedBy(e);t&&n.change(t,El(t))}function jw(n,e,t){let r=n.find(Rt(e.entry));r&&Ld(r)&&Dw(r,e)&&vl(t)&&n.change(r,{...Ns,status:{kind:"Refused",refusal:t},unanswered:null})}
function zi(n,e,t){qw(n,Uw(n,e),t),Dl(n,e.stream,e.entry.content)}function qw(n,e,t){let r=Wi(e.landings,t),s=Ld(e)?t.position:qe(e.since,t.position);r!==e.landings&&n.change(e,{...Ol(e,t),landings:r,
since:s,unanswered:null})}function Kw(n,e,t,{streams:r,refusals:s}){for(let o of t.filter((i,a)=>s[a]===null)){let{stream:i}=o,a=r.find(({state:c})=>c.head.stream===i)?.member;a&&zi(n,o,{position:a.joined,
time:a.joined_at,stream:i,record:e.current.record}),n.trim()}}function $w(n,e,t,{stream:r,position:s,header:o,entry:i}){let a=!i||i.author===e?n.find(o.author):void 0,c=t?.tenures[o.tenure];a&&c&&qw(n,
a,{position:s,time:o.time,stream:r,record:c.record}),a&&(!i||dr(i))&&n.change(n.latest(a)??a,El(a)),i&&Dl(n,r,i.content),i?.author===e&&Pl(n,i)}function Ww(n,e,t){return n.all().some(r=>r.stream===e.stream&&
Ul(Pt(r),t))?!1:(n.push({...$i(null,e),status:{kind:"Waiting"},since:t}),!0)}function Ul(n,e){return n?n.kind==="Purge"||n.kind==="Missing"?n.ranges.some(({start:t,end:r})=>t<=e&&e<r):n.kind==="Retrac\
t"?n.position===e:n.kind==="Expire"&&e<n.before:!1}function Dl(n,e,t){Xn(t)==="Purge"&&Fl(n,e,(r,{kind:s})=>Ul(t,r)&&(s==="Message"||vi(t,he(r))))}function Gw(n,e){Fl(n,e,(t,{addressed:r})=>r!==null&&
Aw(r.entry))}function Fl(n,e,t){n.changeAll(r=>r.addressed!==null&&(r.kind==="Message"||r.addressed.entry.annex.covers.some(Boolean))&&r.landings.some(o=>o.stream===e&&t(o.position,r))&&El(r))}var h2=16n,d2=8,p2=2e3,jl=class{parts;scope;repeating=null;constructor(e){this.parts=e,this.scope=new Ar(e.requester,"Erasures")}repeat(){return this.scope.work()===0?null:(this.repeating??=this.parts.
courier.rounds(this.scope).finally(()=>{this.repeating=null}),this.repeating)}async review(e){let{erased:t,chain:r,breaks:s}=this.parts.requester;if(t.trim(e.statement.value.time),!r?.current.loss&&s===
0)return;let o=[...e.streams,...await this.readUnfollowed(e).catch(()=>[])];for(let{state:i,member:a}of o)this.revive(i.head.stream,a.role);await this.repeat()?.catch(()=>{});for(let i of o)await this.
search(i).catch(()=>{});await this.repeat()?.catch(()=>{})}async readUnfollowed(e){let[{erased:t,fates:r,losses:s},o]=[this.parts.requester,[]],i=t.saved().flatMap(([a])=>t.searchStart(a,s.numbering(a))===
null?[]:a);for(let a of new Set([...r.inDoubt(),...i])){let c=e.streams.every(({state:l})=>l.head.stream!==a)&&await this.readChannel(a,e);c&&o.push(c)}return o}async readChannel(e,{streams:t}){if(!(!ne(
e)||t.length===0))return this.parts.reader.read(e,Ot(0),W()).catch(r=>{if(!(r instanceof q&&r.refusal==="NoAccess"))throw r})}revive(e,t){let{fates:r,record:s}=this.parts.requester,o=r.thwarted(e).filter(
i=>t!=="Member"||Pt(i)?.kind==="Retract");for(let i of o)s.change(i,{judged:null});return o.length>0}async search({state:{head:e},numbering:t}){let{erased:r,breaks:s}=this.parts.requester,[o,i]=[r.searchStart(
e.stream,t),t.position(e.position+1n)];if(o!==null){for await(let a of this.parts.reader.pages(e.stream,o,i,W(),{ofMessages:!0}))this.noteCommits(s,a);r.noteSearch(e.stream,t,i)}}noteCommits(e,t){let{
requester:r,user:s,directory:o}=this.parts,{record:i,erased:a,userKey:c}=r,l=f=>{$w(i,c,e===r.breaks?r.chain:null,f);let[{stream:u,position:h,entry:d},p]=[f,a.erasureOf(c,f)];return p?Ww(i,ko(s.key,o.
group,u,p,rr),h):d?.content.kind==="SetRole"&&d.content.user===c?this.revive(u,d.content.role):Or(f,c)!==null&&this.revive(u,"Member")};return t.filter(l).length>0}noteRetracted({stream:e,entry:{author:t,
content:r}}){r.kind==="Retract"&&this.noteErased(e,[[b.author([t,r.salt_hash]),r.position]])}noteErased(e,t){let{erased:r,losses:s,time:o}=this.parts.requester;r.add(e,s.numbering(e),t,Math.floor(o.guess()))}async notePurged(e,t){
for(let{stream:r,entry:{content:s}}of e.filter((o,i)=>typeof t[i]=="object")){if(s.kind!=="Purge")continue;let[o,i]=[m2(s.ranges).values(),new AbortController],a=async()=>{for(let c of o)for(let{end:l,
count:f}=c;f>0&&c.start<l;){let u={kind:"MessagesBefore",start:c.start,end:l,count:f},{page:h}=await this.parts.reader.read(r,u,i.signal),d=h.filter(({header:p,position:m})=>p.class==="Message"&&Ul(s,
m));this.noteErased(r,d.map(({header:p,position:m})=>[p.author,m])),[l,f]=[h[0]?.position??0n,f-h.length]}};await An(Promise.allSettled(Array.from({length:d2},a)),p2,W()),i.abort()}}};function m2(n){let e=[];
for(let{start:r,end:s}of n){let o=e.at(-1);o&&r-o.end<h2?o.end=s:e.push({start:r,end:s})}let t=Cd;return e.reverse().map(r=>{let s=Math.min(Number(r.end-r.start),t);return t-=s,{...r,count:s}})}var g2=3;function ql(n,e){return((Number.parseInt(n.slice(0,8),16)^e)>>>0).toString(16).padStart(8,"0")+n.slice(8,16)}var Kl=n=>ql(n,1),Vw=n=>n.survivors({start:0n,end:ns}).map(({start:e})=>sn(e));function Xi(n,e){
return n.find(({stream:t})=>t===e)?.next??0n}function zw(n,e){return[...Vw(e).map(t=>ql(n,t+2)),Co(n),Kl(n)]}function $l(n,e,t,r){let o=(e.base>0n?e.survivors({start:0n,end:t+1n}).slice(-g2):[]).map(({
start:i,end:a})=>({stream:ql(n,sn(i)+2),next:a,time:r}));return[{stream:Co(n),next:t+1n,time:r},...o]}function Wl(n,e,t){let[r,s]=[Xi(n,Co(e)),Vw(t)];return s.includes(sn(r))?r:s.map(o=>Xi(n,ql(e,o+2))).
reduce(nt,0n)||r}function Xw(n,e,t,r){return{start:n.position(nt(n.index(e),t+1n)),end:n.position(r)}}function Yw(n){return nt(Is(n.messages)-BigInt(n.class==="Message"),0n)}function Jw(n,e,{start:t,end:r},s){
return Math.max(Number(n)-e.filter(o=>t<=o&&o<r&&s.has(o)).length,0)}function Zw(n,e,t){let{statement:r,verdict:s}=Zr(n,e,t);return x(e.operation.kind==="Homes"&&s?.kind==="Homes"&&s.homes.every(fn),"Shape"),{statement:r,verdict:s}}function Qw(n,e,t){let[{operation:r},
{statement:s,verdict:o}]=[e,Zr(n,e,t)];return x(r.kind==="HandOff","Shape"),x(o?.kind==="Handoff"||o?.kind==="Attempt"&&r.attempt===null,"Shape"),{statement:s,verdict:o}}function w2(n){if(!(n instanceof re&&Ft(n.errors).some(e=>it(e,"Unavailable"))))throw n;return{kind:"Problem",value:{kind:"Busy",retry_after_ms:0}}}async function dt(n,e,t,r){let s=e.kind==="Reopen",o="\
no answer",i=async c=>{for(let l=1;;l++){let f=await n.call(e,{signal:c,isErrand:s}).then(({first:u})=>u,w2);if(f.kind===t)return f;if(o=f.kind==="Problem"?Oo(f.value):new De("Shape"),f.kind!=="Proble\
m"||f.value.kind!=="Busy")return null;await Lt(Math.min(f.value.retry_after_ms,Jr)+Cs(l),c)}},a=await ut(c=>[i(c)],r,W());if(a)return a;throw o instanceof _e||o instanceof En?o:new re([new tt(n.addresses.
join(),o)])}var y2=8;async function Gl(n,e,t){for(let r=0n,s=1;;s++)try{return void await dt(n,e(r),"Done",t)}catch(o){if(!(o instanceof _e&&o.problem.kind==="Overtaken"&&s<y2))throw o;r=o.problem.place}}var Td=class extends Error{name="ChainFull";constructor(){super(`the group's chain has ${A.records} records, so its server and its owner can no longer change`)}};function Kt({user:n},e){return n.links.
to(e.server,[e])}function js({directory:n}){if(!n.authority)throw new re([]);return n.authority}async function Cn({directory:n}){return n.chain??n.locate()}async function Zt(n){let{requester:e,directory:t}=n,
{value:r,hangUp:s}=await e.ask({kind:"Homes"},Zw,{signal:W()});s();let{homes:o,last:i}=r.answer.verdict;t.expect(0,[...t.hints,...o]);let{chain:a}=r;return a.has(i)||(a=await t.locate()),a.has(i)||(a=
await Fn(n,js(n))),{chain:a,homes:o}}async function Fn({user:n,directory:e},t,r){let s=r??{kind:"Chain",group:e.group,...e.held};return e.learn((await dt(t,s,"Chain",n.timeLimitMs)).value,t.server)}function Mr({
key:n},e){if(e.owner!==n.public)throw new q("NotAllowed");return e}function $t(n,e){let{first:t,phrase:r}=n.key;if(Mr(n,e).provisions.owner_key===t.public)return t;if(!r)throw new ke("NeedsPhrase");return r.
recovery()}function ey({key:n},e){return n.credential&&{certificate:n.credential,signature:n.sign(e)}}function Vl({key:n},e){if(!n.certificate)return null;if(!n.phrase)throw new ke("NeedsPhrase");return{
certificate:n.certificate,signature:n.phrase.recovery().sign(e)}}async function Rr(n,e){let{key:t}=n.user;if(!t.certificate||e.provisions.owner_key!==t.public)return e;if(!t.phrase)throw new ke("Needs\
Phrase");let r=await qs(n,e,{kind:"OwnerKey",value:t.certificate.recovery});return r.current.record===e.current.record?r:e}function Cr({group:n,last:e,records:t}){if(t.length>=A.records)throw new Td;return{
version:Dr,group:n,previous:e}}async function qs(n,e,t,r){let s=$t(n.user,e).signed(b.amendment,{...Cr(e),change:t}),o=r?{kind:"Appoint",amendment:s,hint:r}:{kind:"Amend",value:s},i=await Fn(n,js(n),o);
return i.last!==e.last&&await Ks(n),i}async function Ks({directory:n},e=n.sourceLinks()){let t=r=>n.show(r);await Promise.all(e.filter(({server:r})=>r!==n.chain?.current.server).map(t))}var x2=2e3;async function Yi(n){let{user:e,directory:t}=n,[r,s]=[e.key.certificate?.recovery,t.authority];if(!r||!s||!e.protectsOwnership||t.chain?.provisions.owner_key===r)return;let o=await Fn(n,s);
if(o.provisions.owner_key!==e.key.public)return;if((await qs(n,o,{kind:"OwnerKey",value:r})).provisions.owner_key===e.key.public)throw new q("StaleChain")}async function ty(n,{streams:[e]}){!e||!n.user.
key.certificate||(e.member.keys.recovery===null&&await n.requester.presentKey({signal:W()}),e.member.role==="Owner"&&await Yi(n))}async function ny(n,e){n.user.key.certificate&&await ut(()=>[ty(n,e).catch(
()=>{})],x2,W())}async function ry(n,e,t){let{key:r,home:s,timeLimitMs:o}=n.user,i=await n.requester.presentKey({signal:W(),limitMs:o}).catch(f=>{if(!(f instanceof Ht&&f.block.what==="DeletedGroup"))throw f});
if(i&&i.later!==null)throw new q("WrongKey");if(!i||!i.mayRead&&!t)return;let[a,c]=[s?.server??null,t&&r.credential&&(s||r.isBound)],l=()=>c&&e.write(e.id,{kind:"SetHome",value:a});try{i.mayRead||await l();
let f=await e.snapshot(),[u]=f.streams;u&&u.member.profile.home!==a&&await l(),e.outbox.hasten(),await ty(n,f)}catch(f){let u=f instanceof jt?f.cause:f;if(!(u instanceof Ht||u instanceof vt&&!r.isBound))
throw f}}var sy=256,Ji=class extends Error{item;name="NotSent";constructor(e){super(e?`the outbox could not send it: ${e.failure??"the group under the new key has it"}`:"the outbox has no such item"),this.item=
e}};function oy(n){let{id:e,stream:t,authorHash:r,status:s}=n,[o,i]=[ht(n)||Hs(n)?Pt(n):null,["Lost","Unknown"].includes(s.kind)&&!Hs(n)],a={id:e,stream:t,authorHash:r,content:o,position:null,failure:null,
isNeedless:i};return n.isPlain||s.kind==="Discarded"?[]:s.kind==="Waiting"?[{...a,status:"Waiting"}]:s.kind==="Sent"?[{...a,status:"Sent",position:s.position}]:[{...a,status:"Failed",failure:s.kind===
"Refused"?s.refusal:s.kind}]}var iy=n=>[vt,Xt,cn].some(e=>n instanceof e),zl=class{parts;problem=null;saved;scope;listeners=new Set;isTelling=!1;isClosed=!1;isInUse=!1;pause=null;constructor(e){this.parts=
e,[this.saved,this.scope]=[e.requester.record,new Ar(e.requester,"Outbox")],this.saved.changed=()=>this.changed()}async add(e,t,r){if(!ot(e,sy))throw new RangeError(`an id has at most ${sy} bytes`);if(/\p{Cs}/u.
test(e))throw new RangeError("an id must not hold half of a surrogate pair");if(!vo(r))throw new RangeError("the content is beyond the protocol's limits");if(on(r)||an(r))throw new RangeError("that co\
ntent is signed for the stream as it is now, so `write` it");let[s,{user:o,directory:i,requester:a,erasures:c}]=[this.saved.get(e),this.parts];if(s?.addressed&&!ht(s)&&a.fates.mayBeLost(s)&&this.saved.
change(s,a.fates.judging("Waiting")),!s){let l=ko(o.key,i.group,t,r,rr),f=Te(It,se(It,l));Pl(this.saved,f.entry),c.noteRetracted(f),this.saved.add(e,f)}this.wake(),await this.parts.keeper.persist()}async addText(e,t,r){
return this.add(e,t,{kind:"Message",content_type:"text/plain",body:$n(r)})}async createCircle(e,t,r="SinceJoin"){return await this.add(e,ue,{kind:"Create",name:t,history:r,profile:{name:"",home:null}}),
(await this.landed(e).catch(o=>{if(o instanceof Ji&&o.item?.failure==="Lost")return o.item;throw o})).stream}landed(e){return new Promise((t,r)=>{let s=()=>{let i=this.get(e);i?.status==="Waiting"&&this.
isInUse||(o(),i?.status==="Sent"?t(i):r(new Ji(i)))},o=this.onChange(s);this.isInUse=!0,s(),this.start()})}get(e){let t=this.saved.get(e);return t&&oy(t)[0]}items(){return this.saved.all().flatMap(oy)}onChange(e){
return this.listeners.add(e),()=>this.listeners.delete(e)}async retry(e){let[t,r]=[this.saved.get(e),this.get(e)];if(!t||!r||r.failure&&!r.content)throw new Ji(r);return r.failure&&this.saved.change(t,
{...r.failure==="Unknown"?Dn(t):{},...this.parts.requester.fates.judging("Waiting")}),this.wake(),this.parts.keeper.persist()}discard(e){let t=this.saved.get(e);return t&&this.saved.change(t,kl),this.
hasten(),this.parts.keeper.persist()}wake(){this.isInUse=!0,this.hasten()}hasten(){this.pause?.abort(),this.start()}async flush(e){let{directory:t,user:r}=this.parts,s=this.saved.all().filter(c=>!c.isPlain&&
ht(c)&&[c.stream,t.group].includes(e));if(s.length===0||!this.isInUse||this.isClosed)return;let o=c=>this.saved.latest(c)?.status.kind!=="Waiting"||iy(this.problem)&&c.kind!=="Removal",i=()=>{},a=new Promise(
c=>{i=this.onChange(()=>s.every(o)&&c(!0))});if(this.hasten(),!await An(a,r.timeLimitMs,W()).finally(i))throw this.problem??new re([])}close(){this.isClosed=!0,this.pause?.abort()}handOn(e){[e.isInUse,
this.isInUse]=[this.isInUse,!1],this.changed(),this.pause?.abort()}start(){this.pause||!this.isInUse||(this.pause=new AbortController,queueMicrotask(()=>{this.run()}))}async run(){let e=()=>this.scope.
work()+this.parts.erasures.scope.work();for(let t=0;e()>0&&this.isInUse&&!this.isClosed;){this.pause=new AbortController;let r=this.saved.all().filter(ht);this.problem=await this.round().then(()=>null,
o=>o),this.changed(),r.some(o=>this.saved.latest(o)?.status.kind!=="Waiting")||e()===0?t=0:await sl(++t,this.pause.signal)}this.pause=null}async round(){let{courier:e,erasures:t}=this.parts;await t.repeat();
try{this.scope.work()>0&&await e.round(this.scope)}catch(r){let s=new Ar(this.parts.requester,"Passing");throw iy(r)&&s.queues().size>0&&await e.round(s),r}}changed(){this.isTelling||(this.isTelling=!0,
queueMicrotask(()=>{this.isTelling=!1;for(let e of this.listeners)e()}))}};var b2={BelowFloor:"is from before you last joined, and holds no message or name of yours",Lost:"was lost when the group went on from a copy",PastHead:"is past the stream's head",Withheld:"has been pu\
rged already",NoMessage:"holds no message, name or topic",NotOwn:"was written by someone else"},Id=class extends Error{position;reason;name="NotRetracted";constructor(e,t){super(`nothing was retracted\
: position ${e} ${b2[t]}`),this.position=e,this.reason=t}};async function _d(n,e,t,r){Fl(e.record,t,u=>u===r);let{page:s,member:o,state:i,numbering:a}=await n.read(t,{kind:"From",start:r,count:1}),c=e.
fates.moved(t,r,a);if(c!==void 0)return _d(n,e,t,c);let l=u=>new Id(r,u);if(r<o.floor){let[u]=await n.own(t,a.index(r));if(!u||a.position(u[0])!==r)throw l("BelowFloor");return{kind:"Retract",position:r,
salt_hash:u[1]}}if(s[0]?.position!==r)throw l(r>a.position(i.head.position)?"PastHead":"Lost");let{entry:f}=s[0];if(!f||dr(f))throw l("Withheld");if(f.content.kind!=="Message"&&!f.annex.covers.some(Boolean))
throw l("NoMessage");if(f.author!==e.userKey)throw l("NotOwn");return{kind:"Retract",position:r,salt_hash:b.salt(f.salt)}}function Xl(n,e,t){let[{content:r,annex:s},o]=[e,Ll(n.rules,e)],[i,[a,c]]=[s.covers[0],n.namings],[l,f]=[i?{position:t,cover:i}:null,r.kind==="Set"?r.value.kind:null],u=o===n.rules?n:{...n,rules:o};switch((r.
kind==="Create"||f==="Name")&&(u={...u,namings:[l,c]}),f==="Topic"&&(u={...u,namings:[a,l]}),a&&vi(r,a.position)&&(u={...u,name:"",namings:[null,c]}),c&&vi(r,c.position)&&(u={...u,topic:"",namings:[u.
namings[0],null]}),r.kind){case"Create":return Bd({...u,name:r.name},{kind:"History",value:r.history},t);case"BeginChannel":return Bd(u,{kind:"History",value:r.value},t);case"Set":return Bd(u,r.value,
t);case"Seal":return{...u,seal:t};case"Upgrade":return{...u,format:u.format+1};case"Loss":{let h=[...u.losses,r.first_lost];return x(h.length<=A.records,"Settings"),{...u,format:Math.max(u.format,lt),
seal:null,losses:h}}case"Close":return{...u,closed:r.value};default:return u}}function Bd(n,e,t){switch(e.kind){case"Name":return{...n,name:e.value};case"Topic":return{...n,topic:e.value};case"History":
return{...n,full_since:e.value==="Full"?n.full_since??t:null};case"RetentionS":return{...n,retention_s:e.value};case"KeysOpen":return{...n,keys_open:e.value};case"Rule":return n;case"Later":{let r=n.extensions.
filter(({tag:o})=>o!==e.value.tag),s=e.value.value.length>0?[...r,e.value].sort((o,i)=>o.tag-i.tag):r;return x(Mu(s),"Settings"),{...n,extensions:s}}case"Key":{let r=new Map(n.keys);return e.value?r.set(
e.name,e.value):r.delete(e.name),x(ug(r),"Settings"),{...n,keys:r}}}}function ay(n,{recovery:e,number:t}){return{recovery:b.appointment([n,e]).slice(0,32),number:t}}function v2({author:n,annex:{signer:e}},t,r,s){let o={recovery:e.kind==="Appointing"?e.value:null,number:0},
i=e.kind==="Certified"?ay(n,e.value):o;return{role:"Member",joined:t,joined_at:r,floor:s,profile:{name:"",home:null},demoted:null,naming:null,keys:i}}function k2(n,e,t,r,s){let[{author:o,content:i,annex:a},
c]=[t,Yn(t)],l=(u,h)=>{let d=n.get(u);d&&n.set(u,{...d,...h(d)})};c&&n.delete(c),(i.kind==="Join"||i.kind==="Accept"||i.kind==="Add")&&n.set(i.kind==="Add"?i.user:o,v2(t,r,s,e.full_since??r));let f=a.
covers[0]?{position:r,cover:a.covers[0]}:null;switch(i.kind){case"Join":case"SetProfile":l(o,()=>({profile:i.kind==="Join"?i.profile:i.value,naming:f}));break;case"SetName":l(o,({profile:u})=>({profile:{
...u,name:i.value},naming:f}));break;case"SetHome":l(o,({profile:u})=>({profile:{...u,home:i.value}}));break;case"Certify":case"CertifyAtHome":l(i.user,({profile:u})=>({keys:ay(i.user,i.certificate),...i.
certificate.number>0&&{demoted:r,profile:{...u,home:i.kind==="Certify"?null:u.home}}}));break;case"Rehome":l(i.user,({profile:u})=>({profile:{...u,home:i.residence.home?.server??null}}));break;case"Cl\
ose":l(i.value.user,()=>({demoted:r}));break;case"SetRole":l(i.user,({demoted:u})=>({role:i.role,demoted:i.role==="Member"&&t.version>Vn?r:u}));break;case"PassOwnership":l(o,()=>({role:"Moderator"})),
l(i.user,()=>({role:"Owner"}))}}function cy(n,e,t){let r=e;for(let{entry:o,index:i,header:a}of t)o&&(r=Xl(r,o,i),k2(n,r,o,i,a.time));let s=new Set(t.flatMap(({entry:o})=>o?xh(o.content):[]));for(let[o,
i]of n)i.naming&&s.has(i.naming.position)&&n.set(o,{...i,profile:{...i.profile,name:""},naming:null})}function ly(n){let e=b.mapLeaf(zn),t=(s,o)=>{if(s.length<2)return s[0]?.leaf??ue;let i=a=>t(s.filter(
({path:c})=>(c>>o&1n)===a),o-1n);return b.mapBranch([i(0n),i(1n)])},r=[...n].map(([s,o])=>({path:BigInt(`0x${b.mapPath(s)}`),leaf:e([s,Ss(o)])}));return t(r,255n)}async function Nd(n,e,t){let[r,s,o]=[await n.read(t,Ot(0)),new Map,[]];for await(let{rows:u}of e.list(t,"Roster",W()))for(let h of u)s.set(...h);let{state:i,numbering:a}=await n.read(t,Ot(0));if(a.parting(
r.numbering)!==null)return Nd(n,e,t);let[c,l]=[r.state.tip.tree.size,i.tip.tree.size];for await(let u of n.pages(t,a.position(c),a.position(l)))o.push(...u);if(BigInt(o.length)!==l-c)throw new q("NoAc\
cess");if(cy(s,r.state.settings,o),ly(s)!==i.tip.roots.roster)throw[...i.settings.extensions,...o.flatMap(({entry:h})=>bo(h))].length>0?new ft:new re([new tt("the group's authority",new De("Rows"))]);
return{head:{...i.head,position:a.position(i.head.position)},members:new Map([...s].map(([u,h])=>[u,Uo(h,a)]))}}async function fy(n,e){let t=[];for(let r of new Set(e.map(s=>s.stream))){let s=e.filter(o=>o.stream===r);t.push(...await S2(n,r,s).catch(()=>[]))}return t}async function S2({reader:n},e,t){let r=new Map(
t.map(i=>[Rt(i.entry),i])),s=Math.min(...t.map(({entry:i})=>i.deadline));for(let i=ns;;){let{page:a}=await n.read(e,{kind:"Before",end:i,count:A.slots},W());for(let{header:c}of a)r.delete(c.author);if(!a[0]||
a[0].header.time<s-A.deadlineS)break;i=a[0].position}let{member:o}=await n.read(e,Ot(0),W());return o.floor===0n||o.joined_at<s-Bs?[...r.values()]:[]}var jo=class{limitMs;running=null;failure=null;constructor(e){this.limitMs=e}async untilDone(e,t,r=performance.now()){let s=!1;for(let o=e();o;o=e()){let[i,a]=[o,this.failure&&this.failure.at>=r?this.
failure:null],c=a?r+this.limitMs-performance.now():1/0,l=f=>[(this.running??this.run(i(f))).then(()=>!0)];if(c<=0||!await ut(l,c,t))throw a?.error;s=!0}return s}run(e){let t=r=>{this.running=null,r instanceof
re?this.failure={at:performance.now(),error:r}:r===void 0&&(this.failure=null)};return this.running=e.then(()=>t(),t),e}};var E2=16,Zi={ms:1e3,leastBytes:65536,mostBytes:983040},Yl=class{carrier;timeLimitMs;calls=[];unanswered=new Map;requests=new Set;windowBytes=Zi.leastBytes;constructor(e,t){this.carrier=e,this.timeLimitMs=
t}hold(e){let t={enter:null};return this.calls.push(t),e(t).finally(()=>{t.enter=()=>{},this.flush()})}submit(e,t,r){let s={enter:null};return this.calls.splice(r?this.calls.indexOf(r):this.calls.length,
0,s),new Promise((o,i)=>{let a=c=>{s.enter=c,queueMicrotask(()=>this.calls[0]?.enter&&this.flush())};e.then(c=>a(l=>o(Promise.all(c.map(f=>this.add(f,s,t,l))))),c=>a(()=>i(c)))})}add(e,t,r,s){return new Promise(
(o,i)=>{let a=se(It,e),c=Ve(Ya(a)),l=this.unanswered.get(c)??{name:c,entry:e,signing:r,hasLeft:!1,bytes:a.length,callers:[],since:s,metFull:!1};this.unanswered.set(c,l),l.callers.push({call:t,resolve:o,
reject:i}),l.since=s})}flush(){let e=performance.now(),t=this.calls.findIndex(({enter:f})=>!f);for(let{enter:f}of this.calls.splice(0,t<0?1/0:t))f?.(e);if(this.requests.size>=E2)return;let r=[...this.
requests].reduce((f,{bytes:u})=>f-u,this.windowBytes),s=[],o=0,i=null,a=!1;for(let f of this.unanswered.values()){let u=s.length===0&&this.requests.size===0;if(s[0]?.metFull)break;let h=f.hasLeft&&f.signing.
isRenewable&&f.entry.entry.deadline<this.carrier.now();if(i!==null&&i!==Rn(f.entry.entry)||a&&!h||([i,a]=[Rn(f.entry.entry),h],s.length===A.entries||o+f.bytes>r&&!u))break;s.push(f),o+=f.bytes}let c=new Set(
[...this.requests].flatMap(f=>f.writes)),l=Math.min(...s.filter(f=>!c.has(f)).map(f=>f.since));l<1/0&&this.run({writes:s,bytes:o,cancel:new AbortController},l)}async run(e,t){let{signal:r}=e.cancel;this.
requests.add(e);let s=t;for(let o of new Set(e.writes.flatMap(({entry:i,hasLeft:a})=>a?[]:[i.stream])))try{await this.carrier.makeRoom(o,r,s)&&(s=this.restartLimits())}catch(i){if(r.aborted)return;let a=e.
writes.filter(({entry:c,hasLeft:l})=>!l&&c.stream===o);return this.fail(i instanceof re&&this.overdue(s)||a,i),this.end(e)}await this.send(e,s),r.aborted||this.end(e)}async send({writes:e,bytes:t,cancel:r},s){
let[o,i]=[e.filter(({callers:c})=>c.length>0),performance.now()];if(o.length===0)return;for(let c of o)c.hasLeft||([c.entry,c.hasLeft]=[c.signing.leaving(c.entry),!0]);let a=o.map(({entry:c})=>c);try{
let c=await this.carrier.send(a,r.signal,s+this.timeLimitMs-i+1),l=a.filter((h,d)=>c[d]==="DeadlinePassed"&&o[d]?.signing.isRenewable),f=l.length>0?await this.carrier.lapsed(l):[];for(let[h,d]of o.slice(
0,c.length).entries())d.entry===a[h]&&this.answer(d,c[h],f);let u=t*Zi.ms/Math.max(this.restartLimits()-i,1);this.windowBytes=Math.min(Math.max(u,Zi.leastBytes),Zi.mostBytes)}catch(c){if(r.signal.aborted)
return;if(!(c instanceof Xt||c instanceof vt))this.fail(this.overdue(s)??o,c);else if(o.length===1)this.fail(o,c);else for(let l of o)l.metFull=!0}}answer(e,t,r){let s=t==="StaleChain"&&e.signing.renewed(
e.entry);if(s)[e.entry,e.hasLeft]=[s,!1];else if(r.includes(e.entry))[e.hasLeft,e.signing.isRenewable]=[!1,!1];else for(let{resolve:o}of this.take(e))o(t)}restartLimits(){let e=performance.now();for(let t of this.
unanswered.values())t.since=e;return e}end(e){this.requests.delete(e);for(let t of this.requests)t.writes.some(({callers:r})=>r.length>0)||(t.cancel.abort(),this.requests.delete(t));this.flush()}overdue(e){
let t=performance.now()-this.timeLimitMs;return e>t?null:[...this.unanswered.values()].filter(r=>r.since<=t)}fail(e,t){let r=new Set(e.flatMap(({callers:o})=>o.map(({call:i})=>i))),s=[...this.unanswered.
values()].filter(({callers:o})=>o.every(({call:i})=>r.has(i)));for(let o of[...e,...s])for(let{reject:i}of this.take(o))i(t);this.windowBytes=Zi.leastBytes}take(e){return e.callers.length>0&&this.unanswered.
delete(e.name),e.callers.splice(0)}};var Qi=5,Zl=class{parts;outbox;writes;timing;lastTurn=Promise.resolve();constructor(e,t){this.parts=e,this.outbox=t;let{timeLimitMs:r}=e.user;this.timing=new jo(r),this.writes=new Yl({makeRoom:(s,o,i)=>e.
reader.makeRoomForReceipt(s,o,i),send:(s,o,i)=>this.send(s,o,i),lapsed:s=>fy(e,s),now:()=>e.requester.time.guess()},r)}write(e,t){Jl(t);let r=Te(_n,se(_n,t));if(r.kind==="Purge")return this.writes.hold(
o=>this.writePurge(e,r,o));if(!on(r))return this.writeSigned(this.signOwn(e,r));let s=this.writes.hold(o=>this.lastTurn.then(()=>this.writeInTurn(e,r,o)));return this.lastTurn=s.catch(()=>{}),s}purge(e,t){
Jl(t);let r=Te(_n,se(_n,t));return this.writes.hold(s=>ww(this.parts,e,r.ranges).then(()=>this.writePurge(e,r,s)))}writeOnceKnown(e,t){return this.writeSigned(t.then(r=>this.signOwn(e,r)))}writeTied(e,t,r,s){
let o=async i=>{let{annex:a,salt:c}=(await this.signOwn(e,i)).entry;return this.parts.requester.signEntry(e,i,a.turn,Og(c,t,r))};return this.writeSigned(s.then(o))}async writeInTurn(e,t,r){t.kind==="L\
eave"&&await this.outbox.flush(e);for(let s=0;;s++)try{return await this.writeSigned(this.sign(e,t),r)}catch(o){if(!(o instanceof q&&o.refusal==="WrongTurn"&&s<Qi))throw o}}async writePurge(e,t,r){let{
requester:s,reader:o}=this.parts;try{return await this.writeSigned(this.signOwn(e,t),r)}catch(i){if(!(i instanceof q&&i.refusal==="NoSuchTarget"&&s.chain?.current.loss))throw i;await o.read(e,Ot(0),W());
let a={...t,ranges:await Ml(this.parts,e,t.ranges)};if(Ki(a,t)||(Dl(s.record,e,t),a.ranges.length===0))throw i;return this.writeSigned(this.signOwn(e,a),r)}}async writeSigned(e,t){let{requester:r}=this.
parts,s=[],o=({stream:c,entry:l},f)=>r.signEntry(c,l.content,f,l.salt),i={isRenewable:!0,leaving(c){return s[0]=r.isStale(c)?o(c,c.entry.annex.turn):c,s[0]},renewed(c){let[l,f]=[Rn(c.entry),r.chain?.epoch??
null];return l===null||l===f?null:o(c,f)}},[a="Misplaced"]=await this.verdicts(this.writes.submit(e.then(c=>[c]),i,t),s);if(typeof a=="string")throw On(s[0],a);return a}signOwn(e,t){let r=this.parts.requester.
record.all().some(s=>s.kind==="Removal"&&s.addressed&&!s.isMoot);return this.sign(e,t,r&&bl(t))}async sign(e,t,r=!1){Jl(t),se(v,e);let{requester:s,reader:o}=this.parts;if(an(t)){let{state:c}=await o.read(
e,Ot(0),W());return s.signEntry(e,t,null,Rc(c.tip.tree.size))}let i=c=>on(t)?s.learnTime(c):o.probe(c);if(s.time.isKnown||await this.timing.untilDone(()=>s.time.isKnown?null:i,W()),t.kind==="Create"&&
e!==this.parts.directory.group)return s.signEntry(e,t,s.chain?.current.number??null);if(!on(t))return s.signEntry(e,t,r?s.chain?.epoch??null:null);let a=await s.turnFor(e,t);return s.signEntry(e,t,typeof a==
"number"?a:ki)}async submit(e){if(e.length<1||e.length>A.entries)throw new RangeError(`submit 1 to ${A.entries} entries`);for(let t of e)Jl(t.entry.content),se(It,t);return this.verdicts(this.writes.submit(
Promise.resolve(e),{isRenewable:!1,leaving:t=>t,renewed:()=>null}),e)}async verdicts(e,t){let r=await e.catch(s=>{let o=[re,Yt,En,ft,Xt,Ht,vt].some(i=>s instanceof i);throw t.length>0&&o&&s instanceof
Error?new jt(t,s):s});for(let s of r)typeof s!="string"&&this.parts.spotChecks?.noteReceipt({...s,position:he(s.position)});return r}async send(e,t,r){let{requester:s,keeper:o,erasures:i}=this.parts,a=e.
filter(({entry:u})=>u.author===s.userKey);if(a.some(({entry:u})=>xl(u.content))&&(await i.repeat(),s.fates.firstUndecided()))throw new cn;let c=a.filter(u=>Fw(s.record,u,Vi(this.parts,u.stream)));for(let u of c)
i.noteRetracted(u);s.record.trim();let l=c.length>0&&o.store!==null;l&&await o.persistRecord().catch(()=>{});let f=await s.submit(e,{signal:t,limitMs:r},!0);return await i.notePurged(e,f),l&&await o.persistRecord().
catch(()=>{}),f}async endLateLeaves({group:e,invites:t}){let{requester:r,reader:s}=this.parts;for(let o of r.record.all()){let{stream:i,addressed:a,unanswered:c}=o;if(!(i===e||t.some(([d])=>d===i))||c===
null||a?.entry.content.kind!=="Leave")continue;let{streams:f,statement:u}=await s.probe(W()),h=u.value.time<=a.entry.deadline&&f.find(({state:d})=>d.head.stream===i);if(h&&i===e)await this.write(e,{kind:"\
SetHome",value:h.member.profile.home}).catch(d=>{if(!(d instanceof Sn))throw d});else if(h){let[d]=await this.submit([a]);if(typeof d=="string"&&!vl(d))throw On(a,d)}r.record.change(o,Dn(o))}}};function Jl(n){
if(!vo(n))throw new RangeError("the content is beyond the protocol's limits")}var Ql=class{addHint(e){if(!fn(e))throw new RangeError("a hint has 1 to 8 addresses, each as host:port");this.parts.directory.expect(0,[e])}learn(e){return this.parts.directory.learn(e)}async time(){let{
requester:e}=this.parts;return e.time.isKnown||await e.learnTime(W()),e.time.guess()}async member(e,t){return(await this.members(e,[t])).get(t)??null}roster(e){return Nd(this,this.parts.reader,e)}async create(e){
let[{user:t},[r]]=[this.parts,(await Cn(this.parts)).records],s=r?.kind==="Genesis"&&Lc(r.charter.value.salt)||"SinceJoin",o={name:t.name,home:t.home?.server??null};await this.write(this.id,{kind:"Cre\
ate",name:e,history:s,profile:o}).catch(async i=>{if(!(i instanceof q&&i.refusal==="NoAccess")||(await this.snapshot()).streams.length===0)throw i}),await Yi(this.parts).catch(()=>{})}async createCircle(e,t="\
SinceJoin"){for(let r=0;;r++){let{entry:s}=await this.sign(ue,{kind:"Create",name:e,history:t,profile:{name:"",home:null}}),o={stream:pr(this.id,s),entry:s},[i]=await this.submit([o]);if(typeof i!="st\
ring")return o.stream;if(i!=="StaleChain"||r===Qi)throw On(o,i)}}async invite(e=[this.id],t={}){let{validForS:r=7*86400,uses:s=null}=t;if(e.length<1||e.length>A.entries)throw new RangeError(`a link in\
vites to 1 to ${A.entries} streams`);if(!(r>0&&(s??1)>0))throw new RangeError("validForS and uses must be more than 0");let o=Zt(this.parts),i=o.then(async()=>Math.min(await this.time()+Math.ceil(r),2**
32-1)),c=[...new Set(e)].sort((h,d)=>+(d===this.id)-+(h===this.id)).map(h=>[h,new bt]),l=c[0]?.[1].public,f=c.map(([h,{public:d}])=>{let p=i.then(m=>({kind:"Invite",key:d,terms:{expires:m,uses:s}}));return l&&
d!==l?this.writer.writeTied(h,l,d,p):this.writer.writeOnceKnown(h,p)}),u=(await Promise.allSettled(f)).filter(h=>h.status==="rejected");if(u[0])throw u.length<f.length?new mr(u[0].reason):u[0].reason;
return uy(this.parts,await o,c.map(([h,d])=>[h,d.exportSeed()]))}async link(e){return uy(this.parts,await Zt(this.parts),e)}revoke(e,t){return this.write(e,{kind:"Revoke",key:t})}pauseInvite(e,t,r){return this.
write(e,{kind:"PauseInvite",key:t,is_paused:r})}rateInvite(e,t,r){return this.write(e,{kind:"RateInvite",key:t,per_minute:r})}add(e,t){return this.write(e,{kind:"Offer",user:t})}accept(e){return this.
write(e,{kind:"Accept"})}decline(e){return this.write(e,{kind:"Decline"})}leave(e){return this.write(e,{kind:"Leave"})}send(e,t,r){return this.write(e,{kind:"Message",content_type:t,body:r})}async retract(e,t){
return this.writer.writeOnceKnown(e,_d(this,this.parts.requester,e,t))}async purge(e,t){return this.writer.purge(e,{kind:"Purge",ranges:t})}kick(e,t){return this.write(e,{kind:"Kick",user:t})}ban(e,t){
return this.write(e,{kind:"Ban",user:t})}unban(e,t){return this.write(e,{kind:"Unban",user:t})}setRole(e,t,r){return this.write(e,{kind:"SetRole",user:t,role:r})}set(e,t){return this.write(e,{kind:"Se\
t",value:t})}setName(e){return this.write(this.id,{kind:"SetName",value:e})}setHome(){return this.write(this.id,{kind:"SetHome",value:this.parts.user.home?.server??null})}setProfile(e){return this.write(
this.id,{kind:"SetProfile",value:e})}};function uy({user:n,directory:e},{chain:t,homes:r},s){let{group:o,current:i,last:a}=t,l=[e.card?.value.hint??e.hints.find(({server:u})=>u===i.server)??[],n.homeHint??
[],r].flat(),f=l.filter((u,h)=>l.findIndex(({server:d})=>d===u.server)===h);return Xc({group:o,tenure:i.number,hints:f.slice(0,A.hints),invites:s,last:a,web:e.card?.value.web??null})}var ef={alone:1e4,relayed:6e5};function O2({purpose:n,is_relayed:e,answered_ago:t},{standing:r,failing_for:s}){let{alone:o,relayed:i}=ef;return r==="Home"||r==="Authority"||n==="Upkeep"&&(t??1/0)<i?null:
n==="FirstCheck"?o:n==="Check"?Math.min(Math.max(s??i,o),i):e?r==="Former"?null:i:o}function hy(n,e){let[t,r]=[O2(n,e),e.asked_ago??1/0];return t===null||r<t/2?"No":r<t?"Soon":n.is_relayed&&["FirstChe\
ck","Check"].includes(n.purpose)?"One":"Now"}function dy(n,e){let t=e-n*1e3;return Math.abs(t)<ef.alone?Math.max(t,0):null}function py({witness:n,time:e,record:t,path:r,signature:s},o){let i=(c,l)=>b.vouchNode(c<l?[c,l]:[l,c]),a=r.reduce(i,b.vouchLeaf(t));return o.has(t)?[n,b.vouch({witness:n,time:e,root:a}),s]:null}var tf=class{last=null;set(e){this.last={time:e,steadyMs:performance.now(),wallMs:Date.now()}}get isKnown(){let{last:e}=this;if(!e)return!1;let[t,r]=[Date.now()-e.wallMs,performance.now()-e.steadyMs];
return r<6e4&&Math.abs(t-r)<1e4}guess(){let{last:e}=this;return e?Math.floor(e.time+(performance.now()-e.steadyMs)/1e3):qo()}};function qo(){return Math.min(Math.max(Math.floor(Date.now()/1e3),0),2**31)}var A2=1e3,my=["Soon","One","Now"],M2=1e4,gy={least:30,most:3600},wy=E({first:L,last:L});function yy({first:n,last:e}){return Math.min(Math.max(e-n,gy.least),gy.most)}function R2(n,e){return{first:n?Math.
max(n.first,e-2*yy(n)):e,last:e}}function C2(n){let e=qo()-n.last;return e>=0&&e<yy(n)}var ea=class{steadyMs;wallMs;constructor(e=0){[this.steadyMs,this.wallMs]=[performance.now()-e,Date.now()-e]}get elapsedMs(){
return Math.max(performance.now()-this.steadyMs,Math.abs(Date.now()-this.wallMs))}},nf=class{user;directory;hasTakenVouch=!1;asked=new WeakMap;answered=null;constructor(e,t){this.user=e,this.directory=
t}wanted(e,t){let{card:r,held:s}=this.directory,i=(this.user.vouches?this.sourcesDue(e,t,my):[]).map(({server:a})=>a).slice(0,ac);return e==="Direct"?{witnesses:i,held:[s.known,r?.value.serial??0n]}:i.
length>0?{witnesses:i,held:null}:null}askAhead(e,t){this.user.vouches||this.ask(e,t)}async takeStaples(e,t,r,s){let{directory:o}=this;try{s.chain&&t==="Direct"&&o.learn(s.chain,e.server)}catch{}let{chain:i}=o;
if(!i||!this.user.vouches)return;let a=this.sourcesDue(t,r,my).flatMap(c=>{let l=s.vouches.find(({witness:h})=>h===c.server),f=l?dy(l.time,Date.now()):null;if(!l||f===null||f>=(this.asked.get(c)?.at.elapsedMs??
1/0))return[];let u=py(l,i);return u?[{source:c,ageMs:f,claim:u}]:[]});if(!(a.length===0||!await vc(a.map(({claim:c})=>c)))){for(let{source:c,ageMs:l}of a)this.heard(c,l);this.hasTakenVouch=!0}}async wait(e,t,r,s){
this.ask(e,t);let o=this.directory.sourceLinks().flatMap(c=>{let l=this.asked.get(c);return l?.awaited?[{server:c.server,asked:l}]:[]});o.length>0&&await An(Promise.all(o.map(({asked:c})=>c.awaited)),
Math.min(A2,r/2),s);let[{silences:i},a]=[this.directory,qo()];for(let{server:c,asked:l}of o.filter(({asked:f})=>f.awaited))l.awaited=null,i.set(c,R2(i.get(c),a));this.answered=new ea}heard(e,t){this.asked.
set(e,{at:new ea(t),isSilent:!1,failingSince:null,awaited:null}),this.directory.silences.delete(e.server)}sourcesDue(e,t,r){let{directory:s}=this,[o,i]=[s.usable,this.user.home?.server??null],a=e==="H\
ome"&&s.isRelay(i),c={purpose:t,is_relayed:a,answered_ago:this.answered?.elapsedMs??null},l=f=>f===i?"Home":f===o?.current.server?"Authority":o?.tenures.some(u=>u.server===f)?"Former":"Other";return[...new Set(
s.sourceLinks())].filter(f=>{let u=this.asked.get(f),h=u?.failingSince?u.failingSince.elapsedMs-u.at.elapsedMs:null,d=u?.at.elapsedMs??null;return r.includes(hy(c,{standing:l(f.server),asked_ago:d,failing_for:h}))})}ask(e,t){
if(!this.directory.usable)return;let r=this.sourcesDue(e,t,["One"]),s=r.splice(Math.floor(Math.random()*r.length),1);for(let o of[...this.sourcesDue(e,t,["Now"]),...s])this.question(o)}question(e){let{
directory:t}=this,[r,s]=[this.asked.get(e),t.silences.get(e.server)],o={at:new ea,isSilent:!0,failingSince:r?.failingSince??null,awaited:null},a=un(l=>t.ask(e,{...l,isErrand:!1,isUrgent:!0}),M2,W(),e).
then(({outcome:l})=>{[o.isSilent,o.awaited]=[l==="Silent",null],o.failingSince=l==="Answered"?null:o.failingSince??o.at,l==="Answered"&&t.silences.delete(e.server),e.server!==t.chain?.current.server&&
e.disconnect()});!(this.user.vouches&&e.server===t.usable?.provisions.standby)&&!r?.isSilent&&!(s&&C2(s))&&(o.awaited=a),this.asked.set(e,o)}};var ta=1024,L2={Message:256,Removal:1024,Other:256,Unlanded:256},T2=262144,xy=E({items:M(uw),madeWay:j}),Ko=class{byKey=new Map;madeWay=0n;end=0n;base=new Set;changed=()=>{};all(){return[...this.byKey.
values()]}get(e){return this.latest({isPlain:!1,id:e})}latest(e){return this.byKey.get(Qr(e))}find(e){for(let t of this.byKey.values())if(t.authorHash===e)return t}retractedBy({author:e,content:t}){return t.
kind==="Retract"?this.find(b.author([e,t.salt_hash])):void 0}add(e,t){let r=this.all().filter(({isPlain:s})=>!s);if(r.filter(ht).length>=ta)throw new RangeError(`${ta} entries are waiting in the outbo\
x already`);if(r.filter(Hs).length>=ta)throw new RangeError(`${ta} items of the outbox have failed; retry or discard some`);this.push($i(e,t)),this.trim()}push(e){let t={...e,number:this.end++};return this.
byKey.set(Qr(t),t),this.changed(),t}change(e,t){let r=Object.entries(t).some(([i,a])=>e[i]!==a);if(this.latest(e)!==e||!r)return;let s={...e,...t},o=s.signings+Number(ht(e)&&Hs(s));this.byKey.set(Qr(e),
{...s,signings:o,changes:o>e.signings?0:e.changes+1}),this.changed()}changeAll(e){for(let t of this.byKey.values()){let r=e(t);r&&this.change(t,r)}}saved(){return{items:this.all(),madeWay:this.madeWay}}noteStored(e){
this.base=new Set(e.map(({authorHash:t})=>t))}merge({items:e,madeWay:t}){let[r,s]=[this.all(),new Map(e.map(i=>[Qr(i),i]))],o=nt((e.at(-1)?.number??-1n)+1n,t);for(let[i,a]of this.byKey){let c=s.get(i);
c?s.set(i,hw(a,c)):this.base.has(a.authorHash)?a.number>=t&&s.set(i,a):(s.set(i,a.number<o?{...a,number:o}:a),o=nt(a.number,o)+1n)}this.noteStored(e),this.byKey=new Map([...s].sort(([,i],[,a])=>Number(
i.number-a.number))),[this.madeWay,this.end]=[nt(this.madeWay,t),nt(this.end,o)],this.trim(),(r.length!==this.byKey.size||this.all().some((i,a)=>i!==r[a]))&&this.changed()}trim(){let e=new Map,t=0;for(let[
r,s]of[...this.byKey].reverse()){if(t+=+!s.isPlain,s.isPlain?ht(s)&&hn(s):ht(s)||Hs(s))continue;let[o,i]=[s.landings.length>0||s.status.kind==="Lost"?s.kind:"Unlanded",Sl(s)],a=e.get(o)??{count:0,bytes:0};
e.set(o,a),a.bytes+=i;let c=++a.count>L2[o];(s.isPlain?c:t>ta)?(this.madeWay=nt(this.madeWay,s.number+1n),this.byKey.delete(r)):s.addressed&&(c||i>0&&a.bytes>T2)&&this.byKey.set(r,{...s,...Ns})}}};var I2=E({record:v,position:j,time:L,addressed:It,bytes:L}),vy=E({own:M(I2),outbox:M(E(gd))});function by({record:n,position:e,time:t,addressed:r}){return{position:e,time:t,stream:r.stream,record:n}}function ky({
own:n,outbox:e}){let[t,r]=[new Ko,new Map(n.map(s=>[Rt(s.addressed.entry),s]))];for(let s of e){let[{status:o,stream:i},a]=[s,r.get(s.authorHash)],c=o.kind==="Discarded"?null:s.addressed??a?.addressed??
null,l=a?[by(a)]:[];o.kind==="Sent"&&(l=Wi(l,{position:o.position,time:a?.time??s.lastDeadline,stream:i,record:o.record}));let f=s.addressed?.entry.deadline?s.since:null,u=c?qi(c.entry.content):"Messa\
ge";t.push({...s,...wd,isPlain:!1,kind:u,addressed:c,landings:l,unanswered:f})}for(let s of n)zi(t,s.addressed,by(s));return t.saved()}var Sy=7,Ey={group:v,chain:Vt,hints:M(Ce)},Oy={...Ey,heads:M(Pi),receipts:M(Pi),cursors:M(ce(v,Hi))},Ay={...Oy,isResumed:Ee,left:M(ce(v,j))},My={...Ay,own:M(v),statements:M(ie(nn)),unused:L,silences:M(
ce(B,wy))},Ry={...My,left:M(ce(v,Hi)),losses:K0},Cy={...Ry,record:xy,markers:M(Ti),trails:M(ce(v,vw))},Ly=E({...Cy,erased:Pw}),_2=E({...Cy,readers:M(ce(L,L))}),B2=E({...Ry,lists:vy,markers:M(Ti)}),N2=E(
My),H2={numberings:[],aside:[]},P2=E(Ay),U2=E(Oy),D2=E({...Ey,heads:M(Fr),cursors:M(ce(v,j))});function na({heads:n,receipts:e,own:t,statements:r}){let s=new Map(r.flatMap(a=>Mn(a).map(({id:c})=>[`${a.
value.tenure} ${c}`,a]))),o=new Set(t),i=a=>({...a,isOwn:o.has(a.id),statement:s.get(`${a.tenure} ${a.id}`)});return{heads:n.map(i),receipts:e.map(i)}}function rf(n){return _o.encode(se(ce(wt,Ly),[Sy,
{...n,unused:0}]))}function Pd(n){try{let e=_o.decode(n.trim());if(e[0]===Sy)return Te(Ly,e.subarray(1));if(e[0]===6)return{...Te(_2,e.subarray(1)),erased:[]};if(e[0]===5){let{lists:t,...r}=Te(B2,e.subarray(
1));return{...r,record:ky(t),trails:[],erased:[]}}if(e[0]===4)return Ty(Te(N2,e.subarray(1)));if(e[0]===3)return Hd(Te(P2,e.subarray(1)));if(e[0]===2){let t=Te(U2,e.subarray(1));return Hd({...t,isResumed:t.
cursors.length>0,left:[]})}if(e[0]===1){let t=Te(D2,e.subarray(1)),r=t.chain.records.filter(({kind:i})=>i==="Handoff").length,s=t.heads.map(i=>({...i,tenure:r})),o=Iy(t.cursors);return Hd({...t,heads:s,
receipts:[],cursors:o,isResumed:o.length>0,left:[]})}}catch{}throw new RangeError("this is not a saved group, or it is from another version")}function Hd(n){return Ty({...n,own:n.receipts.map(({id:e})=>e),
statements:[],silences:[],unused:0})}function Ty(n){return{...n,left:Iy(n.left),losses:H2,record:{items:[],madeWay:0n},markers:[],trails:[],erased:[]}}function Iy(n){return n.map(([e,t])=>[e,Pn(t)])}var _y=72,F2=A.deadlineS-60;function By({homeHint:n},e){let t=[...n?[n]:[],...e.filter(({server:r})=>r!==n?.server)];return{heads:[],homes:t.slice(0,A.mandateHomes),statements:[]}}var Ud=class extends Error{circles;name="\
CirclesMissing";constructor(e){super(`nothing was handed off: the server no longer shows ${e.length} of your circles, and you have not left them from here`),this.circles=e}};function j2({requester:n},e,t){
let r=n.record.all().filter(i=>Pt(i)?.kind==="Leave"),s=({stream:i,position:a})=>r.some(c=>c.stream===i&&c.landings.some(l=>he(l.position)>=a)),o=new Set(t.heads.map(({stream:i})=>i));return[...new Set(
e.filter(i=>!ne(i.stream)&&!o.has(i.stream)&&!s(i)).map(({stream:i})=>i))]}async function Ny(n,e,t,r){let{requester:s,reader:o,directory:i}=n,{value:a,hangUp:c}=await s.ask({kind:"Heads"},yl,{signal:W()});
c();let{heads:l,receipts:f}=na(o.saved()),u=f.toSorted((y,k)=>(k.statement?.value.time??0)-(y.statement?.value.time??0)),h=[...l,...u].filter(y=>y.tenure===t&&y.id!==ue),d=j2(n,h,a.answer.statement.value).
filter(y=>!r(y));if(d.length>0)throw new Ud(d);let[p,m]=[[],new Set],g=A.mandateHeads*_y;for(let{stream:y,statement:k}of[{stream:i.group,statement:a.answer.statement},...h]){if(k?.value.tenure!==t||m.
has(y))continue;let[S,{length:I}]=[q2(k.value,s.time.guess()),se(ie(nn),k)];if(!(!S.includes(y)||I>g)){g-=I;for(let T of S)m.add(T);if(p.push(k)===A.mandateStatements)break}}let w=new Set(p.flatMap(Mn).
map(({id:y})=>y));return{...e,statements:p,heads:h.filter(({id:y})=>!w.has(y)).slice(0,g/_y)}}function q2(n,e){let{heads:t,request:r,tenure:s,time:o}=n,i=r?t.map(({stream:c})=>({stream:c,time:o})):[],
a=Fi(n).filter(c=>c.tenure===s);return[...i,...a].filter(c=>e<=c.time+F2).map(({stream:c})=>c)}var sf=5e3,K2=1024;async function ra(n,e,t){try{return await t()}catch(r){if(r instanceof re&&await Dd(n,e))return t();throw r}}async function Dd(n,e){let t=n.directory.chain?.current;return t?.server===
e.server&&of(n,t.number,e,W())}async function Py(n,e,t){let r=i=>n.requester.learnTime(i),s=async i=>{await of(n,e,t,i).catch(()=>!1)||await Fd(n,e,t,i)},o=i=>[r(i),s(i).then(()=>r(i))];await ra(n,t,()=>ut(
o,1/0,W()))}async function Fd(n,e,t,r){do await Lt(sf,r);while(!await of(n,e,t,r))}async function Uy(n){let{chain:e,card:t}=n.directory,[r,s]=e?.tenures.slice(-2)??[];!r||!s||!t||s.copied!==null||r.server===
s.server||n.directory.isServedAfter(r.number)||await of(n,s.number,{...t.value.hint,web:t.value.web},W(),n.user.key.public)}async function of(n,e,t,r,s=null){let{user:o,directory:i}=n,a=i.chain?.tenures[e-
1]?.server;if(!a)return!1;let c=o.cards.get(a)?.value,l=[...c?[{...c.hint,web:c.web}]:[],...i.savedHints],f=async h=>{let d=await Hy(n,o.links.to(a,l),{tenure:e-1,parcel:h,member:s},r);return d?.kind===
"Parcel"?d.value:null},u=s?await f(null):null;if(s&&!u)return!1;for(let h=0;h<K2;h++){let d=await Hy(n,Kt(n,t),{tenure:e,parcel:u,member:s},r);if(d?.kind==="Chain")return i.learn(d.value,t.server).tenures[e]?.
server===t.server;if(d?.kind!=="Parcel"||(u=await f(d.value),!u))break}return!1}async function Hy(n,e,t,r){let s=await Cn(n),o={server:e.server,group:s.group,...t},a={kind:"Deliver",value:(t.member?n.
user.key.first:$t(n.user,s)).signed(b.delivery,o)};return(await ut(l=>[e.call(a,{signal:l}).catch(()=>null)],n.user.timeLimitMs+sf,r))?.first??null}function Ae(n,e){return n<<e|n>>>32-e}function jd(n,e,t,r,s){let o=Ch(n,e,!1);if(e&&(Vr(o,t)||Vr(o,r)))throw new RangeError("output overlapping key or nonce is not supported");if(e&&s&&Vr(o,s))throw new RangeError("output overlapping AAD \
is not supported");return o}var Dy=4194304,Qt=1/4194304,$2=1/4294967296;function Fy(n,e){let t=0;for(let o=0;o<5;o++){let i=n[e+o]+t;t=Math.floor(i*Qt),n[e+o]=i-t*Dy}let r=n[e+5]+t;t=Math.floor(r/1048576),n[e+5]=r-t*1048576;let s=n[e]+t*5;t=Math.floor(s*Qt),n[e]=s-t*Dy;for(let o=1;o<
5;o++){let i=n[e+o]+t;t=i>>>22,n[e+o]=i&4194303}r=n[e+5]+t,t=r>>>20,n[e+5]=r&1048575,s=n[e]+t*5,t=s>>>22,n[e]=s&4194303,n[e+1]+=t}function W2(n){let e=n[6],t=n[7],r=n[8],s=n[9],o=n[10],i=n[11],a=20*t,
c=20*r,l=20*s,f=20*o,u=20*i;n[12]=e*e+t*u+r*f+s*l+o*c+i*a,n[13]=e*t+t*e+r*u+s*f+o*l+i*c,n[14]=e*r+t*t+r*e+s*u+o*f+i*l,n[15]=e*s+t*r+r*t+s*e+o*u+i*f,n[16]=e*o+t*s+r*r+s*t+o*e+i*u,n[17]=e*i+t*o+r*s+s*r+
o*t+i*e,Fy(n,12)}function qd(n,e,t){let r=n[0],s=n[1],o=n[2],i=n[3],a=n[4],c=n[5],l=n[6],f=n[7],u=n[8],h=n[9],d=n[10],p=n[11],m=n[12],g=n[13],w=n[14],y=n[15],k=n[16],S=n[17],I=20*f,T=20*u,R=20*h,$=20*
d,P=20*p,G=20*g,C=20*w,te=20*y,Q=20*k,U=20*S;for(let V=0;V<t;V+=8){let O=e[V],H=e[V+1],F=e[V+2],K=e[V+3],oe=e[V+4],fe=e[V+5],ae=e[V+6],Se=e[V+7];r+=O&4194303,s+=(O>>>22|H<<10)&4194303,o+=(H>>>12|F<<20)&
4194303,i+=F>>>2&4194303,a+=(F>>>24|K<<8)&4194303,c+=K>>>14|262144;let Be=oe&4194303,st=(oe>>>22|fe<<10)&4194303,Ke=(fe>>>12|ae<<20)&4194303,Ze=ae>>>2&4194303,Ge=(ae>>>24|Se<<8)&4194303,at=Se>>>14|262144,
Dt=r*m+s*U+o*Q+i*te+a*C+c*G+Be*l+st*P+Ke*$+Ze*R+Ge*T+at*I,gt=r*g+s*m+o*U+i*Q+a*te+c*C+Be*f+st*l+Ke*P+Ze*$+Ge*R+at*T,Hr=r*w+s*g+o*m+i*U+a*Q+c*te+Be*u+st*f+Ke*l+Ze*P+Ge*$+at*R,hs=r*y+s*w+o*g+i*m+a*U+c*Q+
Be*h+st*u+Ke*f+Ze*l+Ge*P+at*$,Xs=r*k+s*y+o*w+i*g+a*m+c*U+Be*d+st*h+Ke*u+Ze*f+Ge*l+at*P,Ys=r*S+s*k+o*y+i*w+a*g+c*m+Be*p+st*d+Ke*h+Ze*u+Ge*f+at*l,Js=Dt*Qt|0,Zs=gt*Qt|0,Qs=Hr*Qt|0,eo=hs*Qt|0,wu=Xs*Qt|0,yu=Ys*
Qt|0,Aa=(Dt&4194303)+yu*20,Ma=(gt&4194303)+Js,Ra=(Hr&4194303)+Zs,ds=(hs&4194303)+Qs,Me=(Xs&4194303)+eo,Re=(Ys&4194303)+wu;r=(Aa&4194303)+(Re>>>22)*20,s=(Ma&4194303)+(Aa>>>22),o=(Ra&4194303)+(Ma>>>22),
i=(ds&4194303)+(Ra>>>22),a=(Me&4194303)+(ds>>>22),c=(Re&4194303)+(Me>>>22)}n[0]=r,n[1]=s,n[2]=o,n[3]=i,n[4]=a,n[5]=c}function af(n,e,t,r,s,o=262144){let i=n[6],a=n[7],c=n[8],l=n[9],f=n[10],u=n[11],h=20*
a,d=20*c,p=20*l,m=20*f,g=20*u,w=n[0]+(e&4194303),y=n[1]+((e>>>22|t<<10)&4194303),k=n[2]+((t>>>12|r<<20)&4194303),S=n[3]+(r>>>2&4194303),I=n[4]+((r>>>24|s<<8)&4194303),T=n[5]+(s>>>14|o),R=w*i+y*g+k*m+S*
p+I*d+T*h,$=w*a+y*i+k*g+S*m+I*p+T*d,P=w*c+y*a+k*i+S*g+I*m+T*p,G=w*l+y*c+k*a+S*i+I*g+T*m,C=w*f+y*l+k*c+S*a+I*i+T*g,te=w*u+y*f+k*l+S*c+I*a+T*i,Q=R*Qt|0,U=$*Qt|0,V=P*Qt|0,O=G*Qt|0,H=C*Qt|0,F=te*Qt|0,K=(R&
4194303)+F*20,oe=($&4194303)+Q,fe=(P&4194303)+U,ae=(G&4194303)+V,Se=(C&4194303)+O,Be=(te&4194303)+H;n[0]=(K&4194303)+(Be>>>22)*20,n[1]=(oe&4194303)+(K>>>22),n[2]=(fe&4194303)+(oe>>>22),n[3]=(ae&4194303)+
(fe>>>22),n[4]=(Se&4194303)+(ae>>>22),n[5]=(Be&4194303)+(Se>>>22)}function Kd(n,e,t,r,s,o){e&=268435455,t&=268435452,r&=268435452,s&=268435452,n.fill(0,0,6),n[6]=e&4194303,n[7]=(e>>>22|t<<10)&4194303,
n[8]=(t>>>12|r<<20)&4194303,n[9]=r>>>2&4194303,n[10]=(r>>>24|s<<8)&4194303,n[11]=s>>>14,o&&W2(n)}function jy(n,e,t,r){Fy(n,0);let s=n[0],o=n[1],i=n[2],a=n[3],c=n[4],l=n[5],f=s+5,u=f>>>22;f&=4194303;let h=o+
u;u=h>>>22,h&=4194303;let d=i+u;u=d>>>22,d&=4194303;let p=a+u;u=p>>>22,p&=4194303;let m=c+u;u=m>>>22,m&=4194303;let g=l+u;u=g>>>20,g&=1048575;let w=-u,y=~w;s=s&y|f&w,o=o&y|h&w,i=i&y|d&w,a=a&y|p&w,c=c&
y|m&w,l=l&y|g&w;let k=0;for(let S=0;S<4;S++){k=(S===0?(s|o<<22)>>>0:S===1?(o>>>10|i<<12)>>>0:S===2?(i>>>20|a<<2|c<<24)>>>0:(c>>>8|l<<14)>>>0)+e[S]+Math.floor(k*$2);let T=k|0;t[r+S*4]=T,t[r+S*4+1]=T>>>
8,t[r+S*4+2]=T>>>16,t[r+S*4+3]=T>>>24}}function sa(n,e,t,r,s,o=20){let i=n[0],a=n[1],c=n[2],l=n[3],f=e[0],u=e[1],h=e[2],d=e[3],p=e[4],m=e[5],g=e[6],w=e[7],y=s,k=t[0],S=t[1],I=t[2],T=i,R=a,$=c,P=l,G=f,C=u,te=h,Q=d,U=p,V=m,O=g,H=w,F=y,K=k,oe=S,
fe=I;for(let Se=0;Se<o;Se+=2)T=T+G|0,F=Ae(F^T,16),U=U+F|0,G=Ae(G^U,12),T=T+G|0,F=Ae(F^T,8),U=U+F|0,G=Ae(G^U,7),R=R+C|0,K=Ae(K^R,16),V=V+K|0,C=Ae(C^V,12),R=R+C|0,K=Ae(K^R,8),V=V+K|0,C=Ae(C^V,7),$=$+te|
0,oe=Ae(oe^$,16),O=O+oe|0,te=Ae(te^O,12),$=$+te|0,oe=Ae(oe^$,8),O=O+oe|0,te=Ae(te^O,7),P=P+Q|0,fe=Ae(fe^P,16),H=H+fe|0,Q=Ae(Q^H,12),P=P+Q|0,fe=Ae(fe^P,8),H=H+fe|0,Q=Ae(Q^H,7),T=T+C|0,fe=Ae(fe^T,16),O=
O+fe|0,C=Ae(C^O,12),T=T+C|0,fe=Ae(fe^T,8),O=O+fe|0,C=Ae(C^O,7),R=R+te|0,F=Ae(F^R,16),H=H+F|0,te=Ae(te^H,12),R=R+te|0,F=Ae(F^R,8),H=H+F|0,te=Ae(te^H,7),$=$+Q|0,K=Ae(K^$,16),U=U+K|0,Q=Ae(Q^U,12),$=$+Q|0,
K=Ae(K^$,8),U=U+K|0,Q=Ae(Q^U,7),P=P+G|0,oe=Ae(oe^P,16),V=V+oe|0,G=Ae(G^V,12),P=P+G|0,oe=Ae(oe^P,8),V=V+oe|0,G=Ae(G^V,7);let ae=0;r[ae++]=i+T|0,r[ae++]=a+R|0,r[ae++]=c+$|0,r[ae++]=l+P|0,r[ae++]=f+G|0,r[ae++]=
u+C|0,r[ae++]=h+te|0,r[ae++]=d+Q|0,r[ae++]=p+U|0,r[ae++]=m+V|0,r[ae++]=g+O|0,r[ae++]=w+H|0,r[ae++]=y+F|0,r[ae++]=k+K|0,r[ae++]=S+oe|0,r[ae++]=I+fe|0}var Lr=Uint32Array.of(1634760805,857760878,2036477234,1797285236),Wt=new Uint32Array(8),jn=new Uint32Array(3),ss=new Uint32Array(4),G2=ss.subarray(1),os=new Uint8Array(64),Je=new Uint32Array(os.buffer),
Yy=new Uint8Array(4096),qy=new Int32Array(Yy.buffer),Tr=new Float64Array(18),$s=new Uint32Array(4),$d=new Uint8Array(16);function mt(n,e){return n[e]|n[e+1]<<8|n[e+2]<<16|n[e+3]<<24}var V2=4294967294*64;function Ky(n){if(n>V2)throw new Error("arx: counter overflow")}function $y(n,e,t){n.length!==32&&Ct(n,32,"arx key");for(let r=0;r<
8;r++)Wt[r]=mt(n,r*4);if(t){if(e.length!==24)throw new Error("arx: extended nonce must be 24 bytes");for(let r=0;r<4;r++)ss[r]=mt(e,r*4);sa(Lr,Wt,G2,Je,ss[0]),Wt[0]=Je[0]-Lr[0]|0,Wt[1]=Je[1]-Lr[1]|0,Wt[2]=
Je[2]-Lr[2]|0,Wt[3]=Je[3]-Lr[3]|0,Wt[4]=Je[12]-ss[0]|0,Wt[5]=Je[13]-ss[1]|0,Wt[6]=Je[14]-ss[2]|0,Wt[7]=Je[15]-ss[3]|0,jn[0]=0,jn[1]=mt(e,16),jn[2]=mt(e,20)}else{if(e.length!==12)throw new Error("arx: \
nonce must be 12 or 16 bytes");jn[0]=mt(e,0),jn[1]=mt(e,4),jn[2]=mt(e,8)}}function Wy(n,e){let t=n.length,r=t-t%64,s=1;if(r>0)if(Zn&&((n.byteOffset|e.byteOffset)&3)===0){let i=Oi(n),a=Oi(e),c=r/4;for(let l=0;l<
c;l+=16,s++){sa(Lr,Wt,jn,Je,s);for(let f=0;f<16;f++)a[l+f]=i[l+f]^Je[f]}}else for(let i=0;i<r;i+=64,s++){sa(Lr,Wt,jn,Je,s),Zn||Mi(Je);for(let a=0;a<64;a++)e[i+a]=n[i+a]^os[a]}let o=t-r;if(o>0){sa(Lr,Wt,
jn,Je,s),Zn||Mi(Je);for(let i=0;i<o;i++)e[r+i]=n[r+i]^os[i]}}function Gy(n){let e=n.length,t=0;if(e>=128&&Zn){let o=e-e%32;if((n.byteOffset&3)===0)qd(Tr,new Int32Array(n.buffer,n.byteOffset,o/4),o/4),
t=o;else{for(;t<o;){let i=Math.min(4096,o-t);Yy.set(n.subarray(t,t+i)),qd(Tr,qy,i>>>2),t+=i}qy.fill(0)}}let r=e-e%16;for(;t<r;t+=16)af(Tr,mt(n,t),mt(n,t+4),mt(n,t+8),mt(n,t+12));let s=e-r;if(s>0){Je.fill(
0,0,4);for(let o=0;o<s;o++)os[o]=n[r+o];af(Tr,mt(os,0),mt(os,4),mt(os,8),mt(os,12))}}function Vy(n,e,t,r,s){let o=e?e.length:0,i=Zn&&(n.length>=128||o>=128);if(s){for(let a=0;a<4;a++)$s[a]=mt(s,16+a*4)>>>
0;Kd(Tr,mt(s,0),mt(s,4),mt(s,8),mt(s,12),i)}else sa(Lr,Wt,jn,Je,0),$s[0]=Je[4],$s[1]=Je[5],$s[2]=Je[6],$s[3]=Je[7],Kd(Tr,Je[0]|0,Je[1]|0,Je[2]|0,Je[3]|0,i);o>0&&Gy(e),n.length>0&&Gy(n),af(Tr,o|0,Math.
floor(o/4294967296)|0,n.length|0,Math.floor(n.length/4294967296)|0),jy(Tr,$s,t,r)}function zy(n){Wt.fill(0),jn.fill(0),ss.fill(0),Je.fill(0),Tr.fill(0),$s.fill(0),n&&$d.fill(0)}function Xy(n){return n===
void 0?void 0:Ct(n,void 0,"AAD").subarray(0,n.length)}function z2(n){return(e,t,r,...s)=>(Ri(s,!0),{encrypt(o,i){let a=Xy(r),c=o.length;Ky(c);let l=jd(c+16,i,e,t,a),f=l.subarray(0,c);try{$y(e,t,n);let u=o;
return i&&Vr(o,f)&&o.byteOffset<f.byteOffset&&(f.set(o),u=f),Wy(u,f),Vy(f,a,l,c),l}finally{zy(!1)}},decrypt(o,i){let a=Xy(r),c=o.length-16;Ky(c);let l=jd(c,i,e,t),f=o.subarray(0,c),u=o.subarray(c);try{
if($y(e,t,n),Vy(f,a,$d,0),!Hc(u,$d))throw new Error("invalid tag");let h=f;return i&&Vr(f,l)&&f.byteOffset<l.byteOffset&&(l.set(f),h=l),Wy(h,l),l}finally{zy(!0)}}})}var Jy=Pc({blockSize:64,nonceLength:12,tagLength:16,withAAD:!0},z2(!1));var X2="00".repeat(64),Y2=ce(v,M(Oe));function lf(n){return{...n,entries:n.entries.slice(0,1)}}var cf=class{to;#e;#t;constructor(e,t=new bt){this.to=e,this.#e=t.public;try{let r=ur.utils.toMontgomerySecret(
Le(t.exportSeed()));this.#t=Ve(rg.getSharedSecret(r,ur.utils.toMontgomery(Le(e))))}catch{this.#t=null}}seal(e){if(!this.#t)return lf(e);let t=e.entries.slice(1).map(({entry:c})=>c.signature),r=e.entries.
map((c,l)=>l?{...c,entry:{...c.entry,signature:X2}}:c),s=se(Y2,[b.submit({...e,entries:r}),t]),o=b.parcelKey({use:"parcel",shared:this.#t,receiver:this.to,salt:e.nonce}),a=Jy(Le(o),new Uint8Array(12)).
encrypt(At(se(L,s.length),s));return{...e,entries:r,sealed:{from:this.#e,parcel:{salt:e.nonce,bytes:a}}}}};var $o=class extends Map{oldest=this.keys();trim(e){for(;this.size>e;)this.delete(this.oldest.next().value)}};function Zy(n,e,{head:t,known:r,page:s}){let o=s&&J2(n,e,s),i=t??o;return i?[r&&{start:r.header.position,before:r.peaks,ids:[Tt(r.header).id],closing:r.closing},o].flatMap(c=>c?[{...c,header:i.header,
peaks:i.peaks}]:[]):[]}function J2(n,e,t){try{let{commits:r,lastRun:s}=new rs(n).walk(e,t),[o,i]=[s.tree.size,r.at(-1)?.header],a=r.filter(({index:u})=>u>=o).map(({id:u})=>u),c=u=>u.peaks.map(({hash:h})=>h),
[l,f]=[c(s.tree),c(Qy(s.tree,a.slice(0,-1)))];return i?{header:i,peaks:f,start:o,before:l,ids:a,closing:t.span.closing}:null}catch(r){if(r instanceof De)return null;throw r}}function Qy(n,e){return e.
reduce((t,r)=>t.push(r),n)}function ex({header:n,peaks:e,start:t,before:r,ids:s,closing:o}){let[i,a]=[tr.EMPTY.fill(n.position,e),tr.EMPTY.fill(t,r)];return!a||i?.root()!==n.tree?!1:i.push(Tt(n).id).descendsFrom(
Qy(a,s),o)}function ff({header:n,start:e,ids:t},{stream:r,position:s,id:o}){return r===n.stream&&(t[Number(s-e)]??o)!==o}function tx(n){let e=Te(jr,n),t=er.verify(e.group,e.records);if(e.kind==="Branches"){let{group:u,records:h,current:d}=t,[p,m]=[e.first,e.second].map(g=>t.followedBy([g])?.last);return x(p&&m,"Signatur\
e"),x(p!==m&&e.first.kind!=="Loss"&&e.second.kind!=="Loss","NoConflict"),{stream:u,position:BigInt(h.length),tenures:[d.number,d.number]}}if(e.kind!=="BeyondSeal"){let[u,h]=[gl(t,e.first),gl(t,e.second)],
d=Z2(u,h,e),[p,m]=[t.tenures[u.value.tenure],t.tenures[h.value.tenure]];return x(d&&p&&p.loss===m?.loss,"NoConflict"),{stream:d.stream,position:Ie(p,d.position),tenures:[u.value.tenure,h.value.tenure]}}
let r=gl(t,e.statement),{tenure:s}=r.value,{stream:o,entry:i}=e.seal,a=i.content;x(a.kind==="Seal","NoConflict");let c=zt(t.group,o,i);x(i.author===t.tenures[s]?.key&&_t(i.author,c,i.signature),"Signa\
ture");let l=Mn(r).find(u=>u.stream===o&&u.position>a.position);x(l,"NoConflict");let f=Ie(t.tenures[s]??t.current,l.position);return{stream:o,position:f,tenures:[s,s]}}function Wd(n){return b.precedents(
n).slice(0,32)}function Z2(n,e,t){if(t.kind==="OtherPast")return eS(n,e,t.past);if(t.kind!=="Rollback")return Q2(n,e);let[{ask:r,precedents:s},{request:o,tenure:i,heads:a}]=[t,e.value],c=s.signatures.
includes(n.signature)&&b.nonce(Wd(s)).startsWith(r.nonce)&&o===b.ask(r)&&i===n.value.tenure,l=f=>a.some(({stream:u,position:h})=>u===f.stream&&h<f.position);return Mn(n).find(f=>c&&l(f))}function Q2(n,e){
let t=Mn(e);return Mn(n).find(({stream:r,position:s,id:o})=>t.some(i=>i.stream===r&&i.position===s&&i.id!==o))}function eS(n,e,t){let r=Tt(t.header),s=e.value.heads.some(o=>nr(o,r))&&ex(t);return Mn(n).
find(o=>s&&ff(t,o))}var tS=4096,uf=class{first;latest;wasSet=!1;lie;constructor(e,t){this.first=e,this.latest=e,this.lie=t}set(e){this.latest=e,this.wasSet=!0}claim(e){e!==void 0&&(x(this.latest===void 0||this.latest===e,
this.lie),this.latest=e,this.wasSet||(this.first=e))}};function nx({entry:n,settingsRoot:e}){if(!(n?.content.kind!=="Set"||n.content.value.kind!=="History"))return{isFull:n.content.value.value==="Full",
rootAfter:e}}function rx(n,e){return n&&e?e.isFull===(n===e.rootAfter):void 0}var hf=class{tenure=0;edges=new Map;check(e,{state:{tip:t,settings:r},storedMember:{floor:s,joined:o},page:i}){let[a,c]=[i[0],
i.at(-1)];if(!a||!c)return;this.tenure!==e.current.number&&this.edges.clear(),this.tenure=e.current.number;let[l,f]=[this.edges.get(a.header.previous),this.edges.get(c.id)],u=new uf(l?.retentionS,"Ent\
ry"),h=new uf(l?.isFull,"Membership"),d=l?.root;for(let m of i){if(m.isAmongSkippedSettings)continue;let[g,w]=[m.entry?.content,nx(m)];if(g?.kind==="Create"||g?.kind==="BeginChannel")for(let k of[u,h])
k.set(void 0);h.claim(rx(d,w)),w&&h.set(w.isFull),g?.kind==="Set"&&g.value.kind==="RetentionS"&&u.set(g.value.value),g?.kind==="Expire"&&u.claim(g.retention_s),d=m.settingsRoot,d===t.roots.settings&&(u.
claim(r.retention_s),h.claim(r.full_since!==null)),m.index===o&&o>0n&&!ne(t.stream)&&h.claim(s<o);let y=this.edges.get(m.id);u.claim(y?.retentionS),h.claim(y?.isFull),h.claim(rx(d,y?.next))}this.edges.
size>=tS&&this.edges.clear();let p=nx(a);this.edges.set(a.header.previous,{...l,retentionS:u.first,isFull:h.first,next:p}),this.edges.set(c.id,{...f,retentionS:u.latest,isFull:h.latest,root:d})}};var Gd=A.slots,Vd=class{last=null;users=new Set;check({header:e,entry:t,position:r,id:s},o){let{last:i,users:a}=this;if(i&&r<=i.position||((i?.id!==e.previous||e.class==="Seal"||a.size===Gd)&&a.clear(),
this.last={position:r,id:s},!t))return;let[{author:c,content:l},f]=[t,Yn(t)],u=_l(t)!==null&&!(l.kind==="Set"&&l.value.kind==="Key");x(!(u&&a.has(c)&&c!==o),"Entry"),l.kind==="SetRole"&&l.role==="Memb\
er"?a.add(l.user):l.kind==="SetRole"||l.kind==="PassOwnership"?a.delete(l.user):l.kind==="Loss"?a.clear():f&&a.add(f)}},sr=class{entries=new $o;rights=new Map;deposed=new Map;settings=new hf;check(e,t){
for(let r of t){this.checkOnce(e,r),this.checkRight(e,r);let s=this.deposed.get(r.stream)??new Vd;this.deposed.set(r.stream,s),s.check(r,e.tenures[r.header.tenure]?.key)}}checkPage(e,t){this.check(e,t.
page),this.settings.check(e,t)}leave(e){this.rights.delete(e),this.deposed.delete(e)}checkOnce(e,{header:t,entry:r,position:s}){if(t.tenure!==e.current.number||r&&Si(r.content))return;let o=`${t.tenure}\
 ${t.entry} ${t.author}`;x((this.entries.get(o)??s)===s,"Entry"),this.entries.set(o,s),this.entries.trim(Gd)}checkRight(e,{header:t,entry:r,stream:s,id:o}){t.position===0n&&!ne(s)&&!this.rights.has(s)&&
this.rights.set(s,{last:t.previous,roles:new Map,retentionS:null,rules:Tu});let i=this.rights.get(s);if(i?.last===t.previous){if(r){let[a]=e.records,c=s===e.group&&a?.kind==="Genesis"?a.charter.value.
owner:void 0,l=r.author===e.tenures[t.tenure]?.key;x(nS(i,r,c)||l&&rS(i,r),"Entry"),oS(i,r)}i.last=o,i.roles.size>Gd&&this.rights.delete(s)}}};function nS({roles:n,retentionS:e,rules:t},{author:r,content:s},o=r){
return s.kind==="Create"?r===o:s.kind==="Expire"?s.retention_s===e:s.kind==="Later"?!0:Ow(t,s,n.get(r)??"Member")?!1:Tl(s)?n.get(r)==="Owner":!sS(s)||n.has(r)}function rS({roles:n,rules:e},{content:t}){
if(t.kind!=="PassOwnership")return!1;let r=e.heir?e.heir===t.user:n.size===0||n.has(t.user);return![...n.values()].includes("Owner")&&r}function sS(n){return n.kind==="Set"?n.value.kind!=="Key":n.kind===
"Channel"?!0:["Add","Offer","Kick","Ban","Unban","Invite","Revoke","Purge","PauseInvite","RateInvite"].includes(n.kind)}function oS(n,e){let[{roles:t},{author:r,content:s},o]=[n,e,Yn(e)];if(n.rules=Ll(
n.rules,e),o&&t.delete(o),s.kind==="Create"&&t.set(r,"Owner"),s.kind==="SetRole"&&s.role==="Member"?t.delete(s.user):s.kind==="SetRole"&&t.set(s.user,s.role),s.kind==="PassOwnership"&&t.has(r)&&t.set(
r,"Moderator"),s.kind==="PassOwnership"&&t.set(s.user,"Owner"),s.kind==="Loss"&&s.owner){for(let i of t.keys())t.set(i,"Moderator");t.set(s.owner.user,"Owner")}s.kind==="Set"&&s.value.kind==="Retentio\
nS"&&(n.retentionS=s.value.value)}var iS=4096,df=class{receipts=new fl;disputed=new Map;hindsight=new sr;proof=null;rollback=null;heads=new $o;record(e,t,r=[]){let{tenure:s}=t.value;for(let o of Mn(t))this.note(e,o,s,t);for(let o of r)
this.note(e,Bl(o),s,null);this.heads.trim(iS)}receive(e){let{tenure:t}=e.value;for(let r of Fi(e.value))this.receipts.receive(r,{...Tt(r),tenure:t,isOwn:!0,statement:e})}beyondSeal({group:e,records:t},r,{
stream:s,position:o,entry:i}){let a=r.statement??this.heads.get(`${s} ${r.position}`)?.statement;return!a||!i||r.stream!==s||r.position<=o?null:se(jr,{kind:"BeyondSeal",group:e,records:t,statement:a,seal:{
stream:s,entry:i}})}keepProof(e,t,r){if(r.kind!=="Snapshot")return;let[{group:s,records:o},i]=[e,r.statement],a=i.value.heads.flatMap(({stream:c},l)=>{let[f,u]=[r.streams[l],[t.get(c)??[],this.receipts.
of(c)].flat()];return(f?Zy(e,c,f):[]).flatMap(h=>u.flatMap(d=>d.statement&&ff(h,d)?[{first:d.statement,past:h}]:[]))});for(let{first:c,past:l}of a.sort((f,u)=>u.first.value.tenure-f.first.value.tenure)){
let f=sx({kind:"OtherPast",group:s,records:o,first:c,second:i,past:l});if(this.proof=f??this.proof,f)return}}keepRollback({group:e,records:t},r,s,o){if(o.kind==="Snapshot")for(let i of new Set(r.flatMap(
({statement:a})=>a??[])))this.rollback??=sx({kind:"Rollback",group:e,records:t,first:i,second:o.statement,...s})?.evidence??null}clear(){this.hindsight=new sr;for(let e of[this.heads,this.disputed,this.
receipts])e.clear()}forget(e,t){this.hindsight=new sr,this.receipts.remove(e,r=>r.tenure===t);for(let[r,{signer:s}]of this.heads)r.startsWith(e)&&s===t&&this.heads.delete(r)}note({group:e,records:t},r,s,o){
let{stream:i,position:a,id:c}=r;if(this.disputed.has(i))return;let l=`${i} ${a}`,f=this.heads.get(l),u=f?.statement,h=p=>new ze(p&&o?se(jr,{kind:"Fork",group:e,records:t,first:p,second:o}):null);if(f&&
f.id!==c)throw h(u);let d=this.receipts.of(i).find(p=>p.position===a&&p.id!==c);if(d)throw h(d.statement);u||this.heads.set(l,{id:c,signer:s,statement:o})}};function sx(n){let e=se(jr,n);try{return{evidence:e,
tenures:tx(e).tenures}}catch(t){if(t instanceof De)return null;throw t}}function ox(n){let e=n.filter(({statement:t})=>t).sort((t,r)=>Number(t.position-r.position));return[...new Map(e.map(t=>[t.stream,
t])).values()]}var aS=["NotAllowed","Guarded","NoAccess","NotMember","Unknown"],pf=class{record;sight;reviewed=null;constructor(e,t){this.record=e,this.sight=t}ofLanding({position:e,time:t,stream:r,record:s}){let{chain:o,
losses:i}=this.sight;if(!o||o.continues(s))return"Kept";let a=i.numbering(r),c=a.base===Ie(o.current,0n)?a.has(e):null,l=o.tenures.slice(o.tenures.findIndex(f=>f.record===s)+1);return aw(o.has(s),c,l.
some(({copied:f})=>f!==null&&f<=t))}of({landings:e}){let t=e.map(r=>this.ofLanding(r));return iw.findLast(r=>t.includes(r))}mayBeLost(e){let[t,{kind:r,status:s,judged:o}]=[this.of(e),e];return t?s.kind!==
"Discarded"&&(t==="Lost"||t==="Doubtful"):r==="Message"&&s.kind==="Unknown"&&o!==null}isJudged({judged:e}){return e!==null&&this.sight.chain?.continues(e)===!0}judging(e){return{status:{kind:e},judged:this.
sight.chain?.current.record??null,isTold:!1}}isDue(e){return ht(e)?!1:e.status.kind==="Sent"?this.mayBeLost(e):hn(e)&&!this.isJudged(e)&&(e.status.kind==="Lost"||this.mayBeLost(e))}listed(e){let{addressed:t,
landings:r,unanswered:s,since:o,lastDeadline:i}=e,a=e.isTold&&(e.isMoot||hn(e)||this.isJudged(e)),c=!e.isPlain&&(ht(e)||!this.sight.user.asksBeforeRepeating);if(!t||c||a||!this.mayBeLost(e))return null;
let{content:l}=t.entry;if(l.kind==="PassOwnership"&&l.record&&l.user===this.sight.chain?.owner)return null;let{position:f,time:u}=r.at(-1)??{position:s??o,time:i-Bs};return{position:f,time:u,addressed:t,
isCertain:this.of(e)==="Lost"}}lost(){return this.record.all().flatMap(e=>this.listed(e)??[])}inDoubt(){return this.record.all().flatMap(e=>{let t=this.of(e);return hn(e)&&(this.isDue(e)||!e.isTold&&t===
"Lost")||t==="Unseen"||t==="Doubtful"?e.stream:[]})}thwarted(e){return this.record.all().filter(t=>{let r=t.status.kind==="Refused"?t.status.refusal:t.status.kind;return t.stream===e&&aS.includes(r)&&
hn(t)&&this.mayBeLost(t)})}firstUndecided(){return this.record.all().find(e=>e.kind!=="Removal"||!e.addressed||hn(e)||this.of(e)!=="Lost"?!1:["Refused","OverQuota"].includes(e.status.kind)?!this.isJudged(
e):!e.isMoot)}at(e,t){return this.record.all().findLast(({landings:r})=>r.some(s=>s.stream===e&&s.position===t))}moved(e,t,r){if(!r.has(t))return this.at(e,t)?.landings.find(s=>r.has(s.position))?.position}messagesIn(e,t,r){
let o=this.record.all().flatMap(({kind:i,landings:a})=>i==="Message"?a:[]).filter(i=>i.stream===e&&t<=i.position&&i.position<r);return[...new Map(o.map(i=>[i.position,i])).values()]}settle(){this.record.
changeAll(t=>{let r=t.landings.findLast(s=>this.ofLanding(s)==="Kept");return r!==void 0&&!(t.status.kind==="Sent"&&t.status.position===r.position)&&Ol(t,r)});let e=this.lostCircles();this.record.changeAll(
t=>{let r=e.get(t.stream);return!t.isPlain&&ht(t)&&!!r&&{...Dn(t),stream:r,since:0n}})}lostCircles(){let e=new Map;for(let t of this.record.all().filter(r=>!r.isPlain&&Er(r))){let r=t.status.kind==="S\
ent"?t.stream:null;if(r||ht(t))for(let{stream:s}of t.landings)s!==r&&e.set(s,r)}return e}};var zd=class{homes;hasMore;notes;latest;residence;gap;constructor(e,t){this.homes=e,this.hasMore=t;let r=e.flatMap(o=>o.held??[]),s=r.flatMap(({vault:o})=>o.gap??[]);this.notes=r.flatMap(({notes:o})=>o),
this.latest=r.map(({keyring:o})=>o).sort((o,i)=>i.keys.number-o.keys.number)[0]??null,this.residence=r.flatMap(({vault:o})=>o.residence??[]).sort((o,i)=>Number(i.serial-o.serial))[0]??null,this.gap=s.
find(({kind:o})=>o==="Unfollowed")??s[0]??null}at(e){return this.homes.find(({link:t})=>t.server===e)}moveFrom(e){let t=this.at(e);return t&&oa(t)&&this.residence?.home?.server!==e?this.residence:null}};
function oa({link:n,held:e}){let t=e?.vault.residence;return!!t&&t?.home?.server!==n.server}function Ln({home:n,homeHint:e}){return e??(n&&{server:n.server,addresses:[]})}async function qn(n,e){let t=s=>lS(
n,e,s.link).then(o=>({...s,held:o,error:null}),o=>({...s,held:null,error:o})),r=({link:s})=>`${s.server}@${s.addresses}`;for(let s=[];;){let o=s.flatMap(({held:f})=>[...f?.vault.residence?.home?[f.vault.
residence.home]:[],...(f?.notes??[]).flatMap(u=>u.kind==="Home"?[u.value]:[])]),i=[...n.formerHomes,...o].filter(f=>f.addresses.length===0||fn(f)).map(f=>({hint:f,link:n.links.to(f.server,[f])})),a=Ln(
n);n.home&&a&&i.unshift({link:n.home,hint:a});let c=f=>!s.some(u=>u.held?u.link.server===f.link.server:r(u)===r(f)),l=[...new Map(i.filter(c).map(f=>[r(f),f])).values()];if(l.length===0||s.length===A.
vaultHomes)return new zd(cS(s),l.length>0);s.push(...await Promise.all(l.slice(0,A.vaultHomes-s.length).map(t)))}}function cS(n){let e=new Map,t=({held:r,link:s})=>r?2:Math.min(s.addresses.length,1);for(let r of n){
let s=e.get(r.link.server);(!s||t(r)>t(s))&&e.set(r.link.server,r)}return[...e.values()]}async function lS({timeLimitMs:n},e,t){if(t.addresses.length===0)throw new ke("PartialList");let r=e.recovery(),
s=r.signed(b.recall,{home:t.server,recovery:r.public});try{let o=(await dt(t,{kind:"Recall",value:s},"Vault",n)).value,i=Jt.restore(e,o);return{vault:o,keyring:i,notes:i.open(o)}}catch(o){throw it(o,"\
NotRegistered")?new ke("NoAccount"):o}}var ix=2;function Wo(n){return n==="DeadlinePassed"||n==="DeadlineTooFar"}var mf=class n{user;directory;router;sealer;ledger=new df;losses=new ul;record=new Ko;erased=new Hl;fates=new pf(this.record,this);time=new tf;receipted=()=>{};constructor(e,t,r){
this.user=e,this.directory=t,this.router=r}get chain(){return this.directory.chain}get breaks(){return this.directory.breaks}blank(){return new n(this.user,this.directory,this.router)}get userKey(){return this.
user.key.public}get timeLimitMs(){return this.user.timeLimitMs}get isRelayed(){return this.router.isRelayed}get restsOnVouches(){return this.router.corroboration.hasTakenVouch&&!this.router.isRelayed}deadline(){
return this.time.guess()+Bs}isStale({entry:e}){return e.deadline<this.time.guess()+Bs/2}async ask(e,t,{secret:r,...s}){let o=typeof e=="function"?e:()=>e,{kind:i}=o(),a=["Open","Heads","Check","Homes",
"HandOff"].includes(i)?"live":"history";for(let c=0;;){let l=await this.exchange(a,s,d=>{let{ask:p,request:m}=this.sign(o(),d,this.deadline(),void 0,r?.());return{request:m,async verify(g,w){if(Q0(g,p,
w))throw s.joined?.(),new _e({kind:"Busy",retry_after_ms:0});if(w.kind!=="Verdicts"||Nt(w.value)[0]?.kind!=="Refused"){let S=await t(g,p,w);return{statement:S.statement,value:S}}let{statement:y,verdict:k}=wl(
g,p,w);if(x(k.kind==="Refused","Shape"),k.value==="WrongHome")throw new q(k.value);return{statement:y,refusal:fr(k.value)}}}}),{answer:f,chain:u}=l.value,h=u.current.record===this.directory.chain?.current.
record;if(h&&"value"in f)return{...l,value:{...l.value,answer:f.value}};if(l.hangUp(),h&&"refusal"in f&&(!Wo(f.refusal)||++c>ix))throw new q(f.refusal)}}async submit(e,t,r=!1){return(await this.verdictsOn(
e,t,r)).results}signEntry(e,t,r,s,o=0){let[{key:i},{group:a},c]=[this.user,this.directory,this.deadline()],l=({status:d,...p})=>p.stream===e&&p.lastDeadline===c&&d.kind==="Refused"&&d.refusal==="Wrong\
Turn",f=["Leave","Accept"].includes(t.kind)&&this.record.all().some(l),u=Math.max(c+Number(f),o+1),h={...ci,turn:r,signer:i.signerOf(t,e===a)};return ko(i,a,e,t,u,h,s)}async turnFor(e,t){let{statement:r}=await this.
verdictsOn([this.signEntry(e,t,ki)],{signal:W()},!1),[s]=Nt(r);return Qa(s)??(s?.kind==="Refused"?fr(s.value):ki)}seal(e){let t=this.directory.chain?.current.key;return!t||e.entries.length<2?lf(e):(this.
sealer?.to!==t&&(this.sealer=new cf(t)),this.sealer.seal(e))}async verdictsOn(e,t,r){let{value:s,hangUp:o}=await this.exchange("live",t,l=>{let f=this.homeToBring(e,l),u={...this.address(l),nonce:rn(16),
entries:e,home:f,proof:this.proofToBring(e),sealed:null,extensions:[]},h=d=>r&&d.kind==="Verdicts"&&Nt(d.value).length===1;return{request:{kind:"Submit",value:r&&this.directory.isRelay(l)?this.seal(u):
u},verify:(d,p)=>ew(d,h(p)?lf(u):u,p)}});o();let{answer:i,chain:a,breaks:c}=s;c===this.breaks&&this.ledger.receive(i.statement);for(let[l,f]of Nt(i.statement).entries()){let u=e[l];if(u?.entry.author!==
this.userKey)continue;f.kind==="Refused"&&jw(this.record,u,fr(f.value));let h=f.kind==="Committed"&&a.tenures[f.value.tenure];if(!h)continue;let d={position:Ie(h,f.value.position),time:f.value.time,stream:u.
stream};for(let{record:p}of new Set([h,a.tenures[i.statement.value.tenure]??h]))zi(this.record,u,{...d,record:p});this.receipted(u.stream)}return this.record.trim(),i}async presentKey(e){for(let t=0;;t++){
let{value:r,hangUp:s}=await this.exchange("live",e,a=>{let{ask:c,request:l}=this.sign({kind:"Heads"},a,this.deadline(),this.user.key.certificate),f=u=>u.kind==="Verdicts"&&Nt(u.value).length>0;return{
request:l,verify:(u,h)=>(f(h)?wl:yl)(u,c,h)}});s();let[o]=Nt(r.answer.statement),i=o?.kind==="Refused"?fr(o.value):null;if(!i||i==="WrongHome"||i==="WrongKey")return{later:Vu(o,"WrongKey"),mayRead:!i};
if(!Wo(i)||t===ix)throw new q(i)}}askTime(e,t){return this.attempt(this.timeQuestion(e),e,t)}async learnTime(e){(await this.exchange("live",{signal:e},t=>this.timeQuestion(t))).hangUp()}timeQuestion(e){
let{ask:t,request:r}=this.sign({kind:"Open",joins:[],wants:[],tail:null,home:null,proof:null,channels:[]},e,0);return{request:r,verify:(s,o)=>wl(s,t,o)}}sign(e,t,r,s=this.user.key.credential,o=rn(16)){
let{key:i}=this.user,a=e.kind==="Open"?{...e,home:this.homeToBring(e.joins,t),proof:this.proofToBring(e.joins)}:e,c=b.nonce(o).slice(0,32),l={...this.address(t),nonce:c,user:i.public,via:t,expires:r,operation:a,
certificate:s,extensions:[]};return{ask:l,request:{kind:"Ask",ask:i.signed(b.ask,l),secret:o}}}homeToBring(e,t){let{homeHint:r}=this.user;return!t&&e.some(({entry:s})=>vh(s.content)===r?.server)?r:null}proofToBring(e){
let[{key:t},{group:r}]=[this.user,this.directory],s=e.findLast(({stream:o,entry:i})=>o===r&&i.author===t.public&&Sg(i.content));return s?t.homeProof(vh(s.entry.content)?Ln(this.user):null,r):null}address(e){
let{group:t,tenure:r,chain:s}=this.directory;return{group:t,tenure:r,record:e?null:s?.tenures[r]?.record??null}}async exchange(e,t,r){let s=await this.router.exchange(e,t,(c,l)=>this.attempt(r(c),c,l));
this.directory.isKnownAtHome||=s.isViaHome;let{answer:o,chain:i,breaks:a}=s.value;try{a===this.breaks&&this.ledger.record(i,o.statement)}catch(c){throw s.hangUp(),c}return this.time.set(o.statement.value.
time),s}attempt({request:e,verify:t},r,s){let{directory:o}=this,{tenure:i,chain:a,breaks:c}=o,l=async d=>{let p=ll(d);p.kind==="Chain"&&o.learn(p.value,a?.current.server);let m=p.kind==="Verdicts"?p.value:
"statement"in p?p.statement:null;if(o.tenure>i&&(m?.value.tenure??i)<o.tenure||c!==o.breaks)return null;let g=o.usable;if(p.kind==="Chain"&&g&&g.current.record!==a?.current.record)return null;if(!g||p.
kind==="Chain")throw new Jn;return{answer:await t(g,p),chain:g,breaks:c}};if(!r)return{request:e.kind==="Ask"?{kind:"Ask",value:e.ask}:e,accept:l};let f=a&&!o.isKnownAtHome&&a.records.length<=A.handedRecords,
u=Math.min(Math.max(s,0),2**32-1),h=f?o.known:null;return{request:{kind:"ViaHome",lookup:o.lookup(r),request:e,time_left_ms:u,chain:h},accept:l}}};var fS={Declined:"the target server declined the group",Stalled:"the target server could not be reached, or stalled",CopyFailed:"the target server's copy did not verify",Incompatible:"the target serve\
r speaks another wire version than the group's authority",NoRoom:"the target server has no room for the group",Clocks:"the servers' clocks rule it out"},Ws=class extends Error{outcome;name="HandoffFai\
led";constructor(e){super(`the handoff was abandoned: ${fS[e.kind]}; check with the target's operator and order it again`),this.outcome=e}},Yd=class extends Error{name="HandoffUnknown";constructor(e){
super("the handoff may or may not go on; order it again, or see who governs",{cause:e})}};async function wf(n,e,t,r=[]){let{chain:s,homes:o}=await ra(n,e,()=>Zt(n)),i=s.current.server===e.server&&t!==
"NewTenure",a=s.current;if(i)await Jd(n,s,e);else{let c=By(n.user,o),l=u=>s.current.server===e.server||r.includes(u),f=t==="MoveDespiteLoss"?c:await Ny(n,c,s.current.number,l);a=await new gf(n,await Rr(
n,s),e).carryOut(f)}n.directory.expect(0,[e]);try{return await Py(n,a.number,e),a}catch(c){throw i||c instanceof ze?c:new mr(c)}finally{await uS(n,o)}}async function Jd(n,e,t){await new gf(n,e,t,ue).ask(
null,W())}var gf=class{parts;chain;target;tenure;order;constructor(e,t,r,s=r.server){this.parts=e,this.chain=t,this.target=r,this.tenure=t.tenures.length,this.order=$t(e.user,t).signed(b.order,{...Cr(
t),tenure:this.tenure,server:s})}async carryOut(e){let t=await this.attempt(e).catch(s=>s),r=this.parts.directory.chain?.tenures[this.tenure];if(r?.server!==this.target.server)throw t??new q("StaleCha\
in");if(r.copied!==null)throw new q("StaleChain");return r}async ask(e,t,r=()=>{}){let[{directory:s,requester:o},{order:i,target:a}]=[this.parts,this],c=()=>{if(s.tenure>=this.tenure)throw new q("Stal\
eChain");return{kind:"HandOff",order:i,target:a,attempt:e}},{value:l,hangUp:f}=await o.ask(c,Qw,{signal:t,kind:"Direct",troubled:r});f();let{verdict:u}=l.answer;if(u.kind==="Handoff")throw new Ws(u.value);
return u.value}async attempt(e){let{parts:t,chain:r,target:s,tenure:o}=this,i=await this.ask(null,W());if(s.server===r.current.server)return this.outcomeOf(i,W());let a=await this.mandate(i,e);a||t.directory.
expect(0,[s]);try{return await ut(l=>[this.outcomeOf(i,l),Fd(t,o,s,l)],1/0,W())}catch(c){if(t.directory.tenure>=o||!Xd(c))throw c;if(!a)await this.mandate(i,null);else if(c instanceof Ws&&c.outcome.kind===
"Declined"){if(it(a,"Full"))throw new Ws({kind:"NoRoom"});if(!(a instanceof _e))throw new Ws({kind:"Stalled"})}throw c}}mandate(e,t){let{parts:r,chain:s,target:o}=this,i={server:o.server,group:s.group,
records:s.records,attempt:e,terms:t},a=$t(r.user,s).signed(b.mandate,i);return dt(Kt(r,o),{kind:"Mandate",value:a},"Done",r.user.timeLimitMs).then(()=>null,c=>c)}async outcomeOf(e,t){try{return await ut(
r=>[this.keepAsking(e,r)],1/0,t)}catch(r){throw Xd(r)||r instanceof ze?r:new Yd(r)}}keepAsking(e,t){let r=null,s=()=>(r??=this.ask(null,t).finally(()=>{r=null}),r);return new Promise((o,i)=>{let a=()=>{
s().catch(l=>Xd(l)||i(l))};(async()=>{for(;;)await this.ask(e,t,a).catch(l=>{if(l instanceof re)return s();throw l})})().catch(i)})}};function Xd(n){return n instanceof Ws||n instanceof q&&!Wo(n.refusal)}
async function uS(n,e){let[{user:t,directory:r},s]=[n,await Cn(n)];if(s.owner!==t.key.public)return;let o=[...r.sourceLinks(),...e.map(c=>Kt(n,c)),...t.home?[t.home]:[]],i=new Map(o.map(c=>[c.server,c]));
i.delete(s.current.server);let a=[...i].map(([c,l])=>{let f=$t(t,s).signed(b.endorsement,{server:c,group:s.group,chain:r.known});return un(({signal:u})=>l.call({kind:"Endorse",value:f},{signal:u}),sf,
W())});await Promise.all(a)}var hS=12e3;async function yf(n,e,t=dS(n,e)){e&&n.directory.expect(0,[e]);try{return await(e?ra(n,e,()=>aa(n)):aa(n))}catch{let r=e?Kt(n,e):js(n);return ia(n,r,await Fn(n,r).catch(()=>Cn(n)),t)}}function dS({
directory:n},e){let t=n.hints.find(r=>r.server===n.chain?.provisions.standby);return e?{kind:"Named"}:{kind:"Newest",value:t??null}}async function ia(n,e,t,r,s=t){let{user:o,directory:i}=n,a=pS(t,e.server,
s),c=Zd(n,t,a,r),l={kind:"Chain",group:t.group,known:t.records.length,last:null};await dt(e,l,"Chain",o.timeLimitMs).catch(()=>{});let{value:f}=await dt(e,c,"Chain",o.timeLimitMs+hS).catch(d=>{throw it(
d,"Stopped")?new Yt:d}),u=t.rival(f)?.chain;if(u&&t.contest(u)!=="Wins"&&!a.overrules)return ia(n,e,t,r,u);let h=i.learn(f,e.server);if(h.last===t.last)throw new _e({kind:"NotAllowed"});return h.current.
copied!==null&&!t.has(h.current.record)?aa(n):ia(n,e,h,r)}function Zd({user:n},e,t,r){let s=$t(n,e).signed(b.lossOrder,t),o=Vl(n,b.lossOrder(t));return{kind:"Reopen",chain:{skipped:0,records:e.records,
card:null},order:s,cosignature:o,choice:r}}function pS(n,e,t){let[r,s]=[n.partsFrom(t),Ms(n,e)];if(r===null)return s;let o=se(M(xt),n.records.slice(r));return{...s,after:t.lastStrong,overrules:{shared:r,
records:o,owner:n.owner,...n.provisions}}}async function aa(n){return await n.requester.learnTime(W()),(await Cn(n)).current}async function ax(n,e){let t=Mr(n.user,(await Zt(n)).chain);if(t.provisions.
has_standing_order===e)return;if((await qs(n,await Rr(n,t),{kind:"StandingOrder",value:e})).provisions.has_standing_order!==e)throw new q("StaleChain")}var mS=3,xf=class{parts;chains;servers=new Map;reached=[];constructor(e){this.parts=e,this.chains=e.directory.chain?[e.directory.chain]:[]}async ask(e){let{group:t}=this.parts.directory,r=await dt(e,{
kind:"Compare",group:t,chain:null},"Branches",Ui),s=er.verify(t,r.chain.records);for(let o of[s,...r.rivals.map(({records:i})=>er.verify(t,i))])this.chains=this.chains.filter(i=>!["Longer","Wins"].includes(
i.contest(o))),this.chains.every(i=>i.contest(o)==="Undecided")&&this.chains.push(o);for(let o of[r.chain,...r.rivals]){let i=o.card&&Qc(o.card)?.value;i&&(i.hint.server===e.server||!this.servers.has(
i.hint.server))&&this.servers.set(i.hint.server,{...i.hint,web:i.web})}return this.reached.push(e),s}async askAll(){let{user:e,directory:t}=this.parts,r=new Set(this.reached.map(s=>s.server));for(let s=0;s<
mS;s++){let o=[...this.servers.values()].map(c=>Kt(this.parts,c)),a=[...t.sourceLinks(),...e.home?[e.home]:[],...o].filter(({server:c})=>!r.has(c)&&r.add(c));await Promise.allSettled(a.map(c=>this.ask(
c)))}}};async function cx(n){let e=new xf(n);return await e.askAll(),e.chains.map((t,r,s)=>({chain:t,server:e.servers.get(t.current.server)??null,isStopped:s.some(o=>Jh(t,o))}))}async function lx(n,e){
n.directory.expect(0,[e]);let[t,r]=[new xf(n),Kt(n,e)],s=await t.ask(r);await t.askAll();let o=t.chains.filter(a=>s.contest(a)==="Undecided"),i=t.chains.find(a=>!o.includes(a))??s;return o.some(a=>v0(
i,a))?await gS(n,r,i,o):ji(n,{skipped:0,records:i.records,card:null},!1),await Ks(n,t.reached),aa(n)}async function gS(n,e,t,r){let[{user:s},{group:o}]=[n,Cr(t)],i={...Ms(t,e.server),settles:E0(t,r)},
{owner:a,owner_key:c}=Yh(i,t),l=r.find(w=>w.owner===a&&w.provisions.owner_key===c)??t,[f,u]=[$t(s,l).signed(b.lossOrder,i),Vl(s,b.lossOrder(i))],h={skipped:0,records:t.records,card:null},d={kind:"Kept",
rival_loss:Math.max(0,...r.map(w=>w.current.loss))},p={kind:"Reopen",chain:h,order:f,cosignature:u,choice:d},{value:m}=await dt(e,p,"Chain",s.timeLimitMs),g=er.verify(o,m.records);if(g.last===t.last)throw new _e(
{kind:"NotAllowed"});if(!vr(g.records).includes(b.lossOrder(i)))throw new q("StaleChain");ji(n,m,!0)}var wS=1e3;async function ux(n,e){let[{user:t,directory:r},{chain:s,homes:o},i]=[n,await Zt(n),e?.server??null],a=!e||`${o[0]?.addresses}`==`${e.addresses}`;if(Mr(t,s).provisions.standby===i&&a){e&&r.
expect(0,[e]);return}let c=await Rr(n,s),l=await qs(n,c,{kind:"Standby",value:i},e);if(l.last===c.last&&(r.card&&await Jd(n,c,r.card.value.hint),e))throw new _e({kind:"NotAllowed"});if(l.provisions.standby!==
i)throw new q("StaleChain");e&&r.expect(0,[e])}async function hx(n,e){let{user:t}=n,{group:r,records:s,provisions:o}=Mr(t,await Cn(n));if(!o.standby)return null;let i=e?.server===o.standby?e:await ep(
n,o.standby),a={skipped:0,records:s,card:null},c=t.key.first.signed(b.endorsement,{server:i.server,group:r,chain:a}),l=ey(t,b.endorsement(c.value)),f={kind:"Lag",word:c,cosignature:l,clock:qo()},u=await dt(
Kt(n,i),f,"Lag",t.timeLimitMs);return{server:i,lagS:u.lag_s,witness:u.witness,isSignedAhead:u.is_signed_ahead}}async function dx(n){let e=await Rr(n,Mr(n.user,await Fn(n,js(n)))),t={kind:"Standby",value:null},
r=$t(n.user,e).signed(b.amendment,{...Cr(e),change:t}),s=await Fn(n,js(n),{kind:"DismissRiskingFork",value:r});if(s.last===e.last||s.provisions.standby)throw new q("StaleChain");await Ks(n)}async function px(n,e){
let t=Mr(n.user,(await Zt(n)).chain),{standby:r}=t.provisions,s=e?.server===r?e:await ep(n,r),o=Zd(n,t,Ms(t,s.server),{kind:"RescueAhead"});if((await Fn(n,Kt(n,s),o)).lastStrong!==t.lastStrong)throw new q(
"StaleChain")}async function Qd(n,e,t=!1){let r={kind:t?"RescueRiskingFork":"Rescue"},{user:s,directory:o}=n,i=e??await ep(n,fx(await Cn(n)));o.expect(0,[i]);let[a,c]=[Kt(n,i),o.chain],l=c?.owner===s.
key.public&&fx(c)===i.server,f=Mr(s,l?c:await Fn(n,a));if(f.provisions.standby===i.server)return ia(n,a,f,r);if(f.current.server===i.server)return yf(n,i,r);throw new q("NoSuchTarget")}function fx({provisions:n,
current:e,records:t}){let s=t.flatMap(o=>o.kind==="Amendment"?[o.amendment.value.change]:[]).some(({kind:o,value:i})=>o==="Standby"&&i===e.server);return n.standby??(e.copied!==null&&s?e.server:null)}
async function ep(n,e){if(!e)throw new q("NoSuchTarget");let t=f=>f.server===e,r=async()=>(await Zt(n)).homes.find(t)??Promise.reject(new q("StaleChain")),{directory:s}=n,[o,...i]=s.savedHints.filter(
t);if(!o)return r();let a={kind:"Chain",group:s.group,...s.held},l=await ut(f=>{let u=async d=>await Kt(n,d).call(a,{signal:f})&&d,h=d=>Lt(wS,f).then(async()=>u(d??await r()));return[Promise.any([u(o),
...[...i,null].map(h)]).catch(()=>null)]},Ui,W())??o;return s.expect(0,[l]),l}var bf=class extends Ql{handOff(e,t=[]){return wf(this.parts,e,"NewTenure",t)}moveTo(e,t=[]){return wf(this.parts,e,"Move",t)}moveDespiteLoss(e){return wf(this.parts,e,"MoveDespiteLoss")}finishHandoff(e){
return Dd(this.parts,e)}async passOwnership(e,t){let r=async()=>{let o=e===this.id?await Rr(this.parts,(await Zt(this.parts)).chain):null,i=o&&$t(this.parts.user,o).signed(b.ownerChange,{...Cr(o),owner:t});
return{kind:"PassOwnership",user:t,record:i}},s=await this.writer.writeOnceKnown(e,r());return e===this.id&&await Zt(this.parts).catch(()=>null)&&await Ks(this.parts),s}protectOwnership(){return Yi(this.
parts)}setStandby(e){return ux(this.parts,e)}standby(e){return hx(this.parts,e)}rescue(e){return Qd(this.parts,e)}rescueRiskingFork(e){return Qd(this.parts,e,!0)}signRescueAhead(e){return px(this.parts,
e)}dismissStandbyRiskingFork(){return dx(this.parts)}reopen(e){return yf(this.parts,e)}branches(){return cx(this.parts)}settle(e){return lx(this.parts,e)}setStandingOrder(e){return ax(this.parts,e)}};var vf="ff".repeat(32);function ca(n){return BigInt(`0x${n}`)}function mx(n){return n===vf?null:(ca(n)+1n).toString(16).padStart(64,"0")}function is(n,e,t,r,s=o=>o){let i=(Array.isArray(r)?r.map(h=>({
first:h,last:h})):[r]).map(({first:h,last:d})=>[ca(h),ca(d)]),a=(h,d,p)=>h.filter(([m,g])=>d<=g&&p>=m),c=b.mapLeaf(n),l=[],f=0;function u(h,d,p){let m=e[f++];if(!m)return null;let g=a(p,h,d);switch(m.
kind){case"Empty":return ue;case"Pruned":return g.length>0?null:m.value;case"Leaf":{let w=ca(b.mapPath(m.key));return w<h||w>d?null:(a(g,w,w).length>0&&l.push([m.key,m.value]),c([m.key,s(m.value)]))}case"\
Branch":{if(h===d)return null;let w=(h+d)/2n,y=u(h,w,g),k=y&&u(w+1n,d,g);return y&&k&&b.mapBranch([y,k])}}}return u(0n,ca(vf),i)===t&&f===e.length?l:null}function wx(n,e,t,r){let{operation:s}=e;x(r.kind==="Listing"&&s.kind==="List","Shape");let o=Un(n,b.ask(e),r.statement),{heads:i}=o.value,{header:a,roots:c,through:l,rows:f}=r,u=Tt(a);x(i.length===1&&
nr(u,i[0])&&u.stream===s.stream,"Head"),x(b.state(c)===a.state,"Link.Roots"),x(f.kind===t,"Shape");let h={first:s.from,last:l},d=f.kind==="Roster"?gx(is(zn,f.value,c.roster,h,Ss)):f.kind==="Bans"?is(j,
f.value,c.bans,h):f.kind==="Invites"?is(Na,f.value,c.invites,h):gx(is(Pa,f.value,c.channels,h,yg));x(d&&(t!=="Channels"||d.every(([p])=>ne(p))),"Rows");for(let[,p]of d)typeof p=="object"&&"extensions"in
p&&kn(p.extensions);return x(d.length>0||l===vf,"Range"),{statement:o,head:u,rows:d,next:mx(l)}}function gx(n){return n?.every(([,e])=>Gr(e.naming))?n:null}function yx(n,e,t){let[{operation:r},{statement:s,verdict:o}]=[e,Zr(n,e,t)];x(r.kind==="Offers"&&o?.kind==="Offers","Shape");let i=o.value,a=({circle:c,name:l},f)=>c>(i[f-1]?.circle??r.after)&&ot(l,A.
streamNameBytes);return x(i.every(a),"Shape"),{statement:s,offers:i,next:i[A.offers-1]?.circle??null}}function xx({version:n,annex:e},t){return n>=io&&(e.turn??-1)>t}function bx(n,e,t){x(t.kind==="Verdicts","Shape");let r=Un(n,b.ask(e),t.value),{heads:s,verdicts:o}=r.value,[{operation:i},[a]]=[e,o];x(
s.length===0&&o.length===1,"Shape"),x(i.kind==="Seal"&&a?.kind==="Seal","Shape");let[{stream:c,tenure:l},f]=[i,a.value];return!f||f.content.kind==="Create"&&pr(n.group,f)===c?{statement:r,seal:null,creation:f}:
(x(f.content.kind==="Seal"&&f.author===n.tenures[l]?.key,"Seal"),x(_t(f.author,zt(n.group,c,f),f.signature),"Seal"),{statement:r,seal:{stream:c,position:f.content.position,entry:f},creation:null})}function vx({group:n,operation:e},t){let r=t.slice(1).map(({stream:o})=>o);if(e.kind!=="Open")return r.every(o=>o===n);let s=new Set(e.channels.map(([o])=>o));return r.every(o=>!ne(o)||s.has(o))}function kx(n,e,{
settings:t,below_floor:r}){let[{joined:s},{citation:o},i]=[n.member,e.roots,to(e.stream)];x(n.tip.stream===e.group&&i===(t.full_since===null?"SinceJoin":"Full"),"Settings"),x(o>0n&&o<=n.tip.tree.size,
"Head");let a=i==="SinceJoin"&&o<=s?e.tree.size:0n;if(r){let{commit:c,roots:l}=r,f=i==="SinceJoin"&&b.state(l)===c.header.state&&l.citation<=s;x(f&&pl(Tt(c.header),c,e),"Membership"),a=c.header.position+
1n}return{...n.member,floor:a,joined:a,profile:{name:"",home:null},demoted:null,naming:null}}function tp(n,e){let{members:t}=n.roots,r=n.tree.size-Do(n.messages)-t;return{head:Di(n),settings:e,members:t,edits:r<0n?0n:r,tip:n}}function la(n){return n.kind==="Read"?n.value:n.kind==="Members"?n.
want:null}async function fa(n,e,t,r,s){let{operation:o}=e,i=la(o);x(r.kind==="Snapshot"&&(o.kind==="Open"||i),"Shape");let a=Un(n,b.ask(e),r.statement),{heads:c}=a.value,l=a.value.verdicts.at(-1),f=l?.
kind==="Pages"?l.value:null,u=Nt(a).slice(0,f?-1:void 0),h=u.at(-1),d=new Map(h?.kind==="Returns"?h.value:[]);h?.kind==="Returns"&&u.pop();let p=o.kind==="Open",m=new Map((p?o.wants:i?[i]:[]).map(C=>[
C.stream,C]));x(u.length===(p?o.joins.length:0),"Shape");let g=u.map(C=>(x(C.kind==="Joined"||C.kind==="Refused","Shape"),C.kind==="Refused"?fr(C.value):null));x(new Set(c.map(C=>C.stream)).size===c.length&&
r.streams.length===c.length,"Shape"),p?x((c[0]?.stream??n.group)===n.group,"Shape"):x(i&&c.length===(ne(i.stream)?2:1)&&c[0]?.stream===i.stream,"Shape"),x(vx(e,c),"Shape");let w=new rs(n),y=0,k,S=(C,te,Q)=>{
let{tip:U,commits:V}=vS(n,w,C,te,Q);x(Mc(C.settings)===U.roots.settings&&Gr(...C.settings.namings),"Settings"),kn(C.settings.extensions);let O=new Wr(C.settings.losses,Ie(n.current,0n));x(O.fits(U.tree.
size),"Settings");let H=ne(U.stream)?k:void 0,F=H?kx(H,U,C):kS(e.user,U,C);return kn(F.extensions),k??={tip:U,member:F},{tip:U,commits:V,numbering:O,member:F,admission:(H?.member??F).joined}},I=p?r.streams:
r.streams.slice(0,1);!p&&r.streams[1]&&S(r.streams[1],c[1],!1);let T=I.map((C,te)=>{let Q=c[te],U=Q&&m.get(Q.stream),V=U!==void 0&&mw(U.window),{tip:O,commits:H,numbering:F,member:K,admission:oe}=S(C,
Q,V),ae=o.kind==="Members"&&!ne(O.stream)?o.users.map(gt=>b.mapPath(gt)):null,Se=ae?is(zn,C.membership,O.roots.roster,ae,Ss):[];x(Se?.every(([,gt])=>Gr(gt.naming)),"Rows"),kn(Se?.flatMap(([,gt])=>gt.extensions??
[]));let Be=d.get(O.stream);x(Be===void 0||K.floor<=Be&&Be<K.joined,"Membership");let st=p&&(O.stream===n.group||(U?.known??null)!==null),Ke=(C.settings.seal??K.floor)<K.floor,Ze=st&&!Ke?ES(n,w,O,C):null;
OS(O,K,C,t.get(O.stream));let Ge=H??(C.page?w.span(O,C.page.span,C.page.skips,V):[]),at=[...Ge],Dt=C.page?w.justify(O,C.settings,C.page,Ge):[];new sr().checkPage(n,{state:{tip:O,settings:C.settings},storedMember:K,
page:Ge});for(let gt of Ge)SS(n,gt,e.user,K,C.settings),x(gt.position===F.position(gt.index),"Seal");return(C.page||y<A.pagesWeight)&&AS(Ge,U?.window??Ot(0),K.floor,O.tree.size),w.warrant(O.stream,K,[
...Ge,...Dt],C.warrants),C.page&&(y+=bS(C.page)),{tip:O,settings:C.settings,member:K,rows:Se??[],numbering:F,seal:Ze,page:Ge,sent:at,admission:oe}});x(yS(r.streams.map((C,te)=>T[te]?.sent??[]))===f,"P\
ages");let R=T[0]?.page.at(-1);R&&s?.(R.position+1n);let $=await w.finish(),P=T.map(({tip:C,settings:te,member:Q,rows:U,numbering:V,seal:O,page:H,admission:F})=>({state:tp(C,te),member:Uo(Q,V),storedMember:Q,
rows:U.map(([K,oe])=>[K,Uo(oe,V)]),numbering:V,firstJoined:V.position(d.get(C.stream)??(ne(C.stream)?C.tree.size:Q.joined)),admission:F,seal:O&&$(O),page:H.map(K=>$(xS(K,V)))})),G=P.length===ws;return{
statement:a,refusals:g,streams:P,mayOmitCircles:G,disputed:[]}}function Sx(n,e){let t=n.streams.filter(e).map(({state:r})=>r.head.stream);return{...n,streams:n.streams.filter(r=>!e(r)),disputed:t}}function yS(n){
let e=n.map(t=>{let r=t.flatMap(({purge:o},i)=>o===null?[]:[[BigInt(i),he(o)]]),s=t.flatMap(({index:o},i)=>{let a=t[i+1]?.index??o;return a>o+1n?[[o+1n,a]]:[]});return t[0]?{start:t[0].index,count:BigInt(
t.length),withheld:r,skipped:s}:null});return e.some(Boolean)?b.pages(e):null}function xS(n,e){return n.purge===null?n:{...n,purge:e.position(he(n.purge))}}function bS({span:n,skips:e,purges:t}){return[
n,...t].reduce((r,{slots:s})=>r+s.length+1536,e.length)}function vS(n,e,t,r,s){let o=a=>{x(a&&nr(Tt(a),r),"Head"),x(_s(a)===n.current.number,"Tenure")};if(t.head){let{header:a,peaks:c,roots:l}=t.head;
return o(a),{tip:dd(n.group,a,tr.EMPTY.fill(a.position,c),l)}}x(r&&t.page?.span.closing.length===0,"Head");let i=e.walk(r.stream,t.page,s);return o(i.commits.at(-1)?.header),e.checkUnderstood(),i}function kS(n,{
roots:e,tree:t},{settings:r,membership:s}){let o=b.mapPath(n),i=is(zn,s,e.roster,{first:o,last:o},Ss)?.[0]?.[1];x(i&&Gr(i.naming)&&i.floor<=i.joined&&i.joined<t.size,"Membership");let a=r.full_since;return x(
a===null||a>i.joined||i.floor===a,"Membership"),i}function SS(n,e,t,r,{seal:s}){let[{index:o,header:i},a,c]=[e,e.entry?.content,n.current.number];if(!ne(i.stream)){if(o===r.joined)x(i.time===r.joined_at&&
Or(e,t),"Membership");else if(o===r.floor){let h=a?.kind==="Set"&&a.value.kind==="History"&&a.value.value;x((a?.kind==="Create"?a.history:h)==="Full","Membership")}}let l=e.position>=Ie(n.current,0n),
[f,u]=s===null?[l,l]:[o>s,o>=s];x(f===i.tenure>=c&&u===_s(i)>=c,"Seal")}function ES(n,e,t,{seal:r,settings:s}){let o=n.current.number;if(!r)return x(s.seal===null&&(t.stream!==n.group||o===0||n.current.
copied!==null),"Seal"),null;let i=e.single(t,r),{header:a}=i;return x(a.class==="Seal"&&_s(a)===o&&a.position===s.seal,"Seal"),i}function OS(n,e,{known:t},r){r&&(x(r.position<n.tree.size,"Rollback"),!(r.
position<e.floor||nr(Di(n),r))&&x(t&&pl(r,t,n),"Fork"))}function AS(n,e,t,r){let{start:s,end:o}=Us(e,t,r),[i,a]=[n[0]?.index,n.at(-1)?.index];if(i===void 0||a===void 0){x(s===o,"Range");return}x(Gi(e)||
a-i+1n===BigInt(n.length),"Skipped"),x(s<=i&&a<o,"Range"),x(Ps(e)?i===s:a===o-1n,"Range"),x(n.filter(({header:c})=>c.class==="Message").length<=e.count,"Range")}async function np(n,e,t,r){let[{head:s},{joined:o}]=[n.state,n.storedMember],i=p=>p.find(({index:m})=>m===o),[a,{stream:c}]=[i(n.page),s],l=a&&Or(a,t.userKey);if(l)return l;let f=async(p,m,g)=>{let{statement:w,
streams:y}=await fa(p,m,new Map(e===t.breaks?[[c,s]]:[]),g),k=e===t.breaks?i(y[0]?.page??[]):void 0,S=k&&Or(k,m.user);return x(S!==null,"Membership"),{statement:w,admitter:S}},u={stream:c,known:s.position,
window:{kind:"From",start:o,count:1}},{value:h,hangUp:d}=await t.ask({kind:"Read",value:u},f,{signal:r});if(d(),!h.answer.admitter)throw new q("NoAccess");return h.answer.admitter}var MS=1e3;async function*Ex(n,[e,t],r,{isGap:s=!1,ofMessages:o=!1}){let i=t,a=new Set,c=()=>{for(let f of a)f.abort(r.reason)},l=f=>{let[u,h]=[new AbortController,{start:f,count:Math.min(Number(i-f),
MS)}],d,p=()=>{},m=new Promise(k=>{p=k}),g=k=>{m.then(()=>{s&&k<i&&!u.signal.aborted&&(d??=l(k))})};a.add(u);let w=o?{kind:"MessagesFrom",...h,end:i}:{kind:"From",...h},y=n(w,u.signal,{linked:g,turn:m}).
finally(()=>a.delete(u));return y.catch(()=>{}),{start:f,take(){return p(),y.then(k=>({view:k,ahead:d}))}}};r.addEventListener("abort",c);try{for(let f=e,u;f<i;){r.throwIfAborted();let{view:h,ahead:d}=await(u?.
start===f?u:l(f)).take();i=qe(i,h.numbering.position(h.state.head.position+1n));let p=h.page.filter(({position:g})=>g<i),m=p.at(-1);if(!m)return;yield p,[f,u]=[m.position+1n,d]}}finally{r.removeEventListener(
"abort",c),c()}}function rp(n){return n instanceof De&&["Rollback","Fork"].includes(n.failure)}function Ox(n,e){return n instanceof re&&Ft(n.errors).some(t=>t instanceof De&&t.failure===e)}function sp(n){return n instanceof
ze||n instanceof re&&Ft(n.errors).some(rp)}var ua=class extends Error{};async function Ax(n,{readAt:e,sealOf:t}){let{state:r,storedMember:s,page:o}=await e(n.position);if(n.position<s.floor||o.some(({
id:h})=>h===n.id))return null;let i=async h=>(await e(h)).page.find(({index:d})=>d===h),[a,c]=[s.floor,r.head.position];for(;a<c;){let h=(a+c)/2n,d=await i(h);if(!d)return null;_s(d.header)>n.tenure?c=
h:a=h+1n}if(a===s.floor){let{seal:h,creation:d}=await t(n);if(d&&xx(d,n.tenure))return{stream:n.stream,position:0n,entry:null};if(!h||h.position>=s.floor)throw new ua;return h}let l=await i(a);if(l?.entry?.
content.kind!=="Seal"||l.header.tenure!==n.tenure||(await i(a-1n))?.id!==l.header.previous)return null;let f={stream:l.stream,position:a,entry:l.entry};if(n.position>a)return f;let u=await i(n.position);
return u&&u.id!==n.id?f:null}function Mx({value:n,signature:e}){let t=th(n.heads).slice(0,-1),r=new Map(n.heads.map(({id:s},o)=>[s,o]));return({id:s})=>{let o=r.get(s);if(o===void 0||t.length===0)return;let i=t.map((c,l)=>c[o>>l^
1]??ue),a=[...n.verdicts,{kind:"Among",index:o,siblings:i}];return{value:{...n,heads:n.heads.slice(o,o+1),verdicts:a},signature:e}}}var RS=3,CS=2*ws;function Rx(n){let e=n.hidden().map(t=>t.filter(({isOwn:r})=>!r));LS(n,e.filter(t=>t.length>0))}function Cx(n,e){let t=new Map;for(let r of n.hidden().flat()){let s=r.statement;if(!(!s||
s.value.heads.length<2)){if(!t.has(s)){let o=e.tenures[s.value.tenure]?.key;t.set(s,o&&Bt(o,b.statement,s)?Mx(s):null)}r.statement=t.get(s)?.(r)??s}}}function LS(n,e){let t=e.reduce((s,o)=>s+o.length,
0),r=RS*Math.max(e.length,CS);for(let s of e.sort((o,i)=>i.length-o.length)){let o=s.slice(0,-1),i=o.at(-1);if(t<=r||!i)return;let a=o.reduce((l,{tenure:f})=>Math.max(l,f),0),c=n.floor(i.stream);TS(n,
o),n.add({stream:i.stream,position:i.position,id:ue,tenure:a}),n.setFloor(i.stream,c),t-=o.length-1}}function TS(n,e){let t=new Set(e);e[0]&&n.remove(e[0].stream,r=>t.has(r))}var IS=1e3,op=Ot(0),Lx={joins:[],tail:null,expected:[],windowOf:()=>op},kf=class n{requester;cursors;heads=new Map;unasked=new Set;channels=new Set;admitted=new Map;ownJoin=null;merged=new WeakSet;rewinds=0;tailing=!1;checks;pageSlotsMax=A.
slots;constructor(e,t=new Fo){this.requester=e,this.cursors=t,this.checks=new jo(e.timeLimitMs)}saved(){let e=i=>[...i].filter(a=>this.lasts(a)),[t,r]=[e(this.heads.values()),e(this.requester.ledger.receipts.
all())],s=r.filter(({isOwn:i})=>i).map(({id:i})=>i),o=new Set([...t,...r].flatMap(({statement:i})=>i??[]));return{heads:t,receipts:r,own:s,statements:[...o]}}restore(e){let{heads:t,receipts:r}=na(e);for(let s of t)
this.hold(s);for(let s of r)this.requester.ledger.receipts.add(s)}merge(e){let[{heads:t,receipts:r},s]=[na(e),this.requester.ledger.receipts],o=({stream:i,position:a,tenure:c,id:l})=>{let f=this.heads.
get(i);return(!f||a>f.position&&c>=f.tenure)&&!s.of(i).some(h=>h.id===l)};for(let{stream:i,position:a}of t)s.remove(i,c=>this.merged.has(c)&&c.position<a);for(let i of[...t,...r].filter(o))this.merged.
add(i),s.add(i)}lasts({stream:e,isOwn:t=!1}){return t||!this.unasked.has(e)}has(e){return this.heads.has(e)||this.requester.ledger.receipts.of(e).length>0}hold(e,t,r=[]){let{receipts:s}=this.requester.
ledger,o=this.heads.get(e.stream),i=({id:a})=>a===e.id||a===t?.id||r.some(c=>c.id===a);s.remove(e.stream,i),!o||i(o)?this.heads.set(e.stream,e):s.add(e)}hide(e,t){let{receipts:r}=this.requester.ledger,
s=this.heads.get(e);if(s&&s.position<t&&(this.heads.delete(e),r.add(s)),r.remove(e,o=>o.position<t&&!this.lasts(o)),t===Sr){for(let o of[this.unasked,this.admitted])o.delete(e);this.requester.ledger.hindsight.
leave(e)}r.setFloor(e,t)}snapshotOf({expected:e,windowOf:t,joins:r,tail:s},o){let i=[...this.channels].sort().map(l=>[l,s??"Full"]),a=()=>[...new Set([...this.heads.keys(),...e])].filter(l=>!ne(l)),c=()=>[
...a(),...i.map(([l])=>l)].map(l=>this.want(l,t(l)));return this.snapshot(()=>({kind:"Open",joins:r,wants:c(),tail:s,home:null,proof:null,channels:i}),o)}async open(e,t){let{disputed:r}=this.requester.
ledger;for(let[s,o]=[new Set(r.keys()),this.rewinds];;)try{return await this.confirmed(e,t)}catch(i){let a=[...r.keys()].filter(c=>!s.has(c));if(a.length===0||!sp(i)||this.rewinds>o)throw i;for(let c of a)
s.add(c)}}async confirmed(e,t,r=[]){let s=!1,o=()=>{s=!0},i=await this.snapshotOf(e,{...t,joined:o}).catch(u=>{throw s&&u instanceof re?new mr(u):u}),{answer:a,breaks:c}=i.value,[l]=a.streams,f=e.joins.
some(({stream:u},h)=>u===l?.state.head.stream&&!a.refusals[h]);l&&f&&c===this.requester.breaks&&(this.ownJoin=l.admission);for(let u of a.streams){let{stream:h}=u.state.head;try{this.has(h)||await this.
admit(u,c,a.statement,t.signal),await this.checkReceipts(u,t.signal);let d=e.windowOf(h);(Ps(d)||ne(h))&&await this.checkFloor(u,c,d,t.signal)}catch(d){if(i.hangUp(),!ha(d)||r.includes(h)&&c===this.requester.
breaks)throw d;return this.confirmed(e,t,[...r,h])}}return i}async admit(e,t,r,s){let{head:o}=e.state,i=await np(e,t,this.requester,s);if(t!==this.requester.breaks)throw new q("NoAccess");i!==this.requester.
userKey&&this.unasked.add(o.stream),this.hold({...o,tenure:r.value.tenure,statement:r},void 0,e.page)}async probe(e){let{value:t,hangUp:r}=await this.open(Lx,{signal:e});return r(),t.answer}async read(e,t,r,s=!1,o={}){
let i=[..."start"in t?[t.start]:[],..."end"in t?[t.end]:[]];for(let a=0;a<3;a++){let c=this.requester.losses.numbering(e),l=await this.readIndexes(e,yd(t,f=>c.index(f)),r,{isGap:s,...o});if(i.every(f=>l.
numbering.index(f)===c.index(f)))return l}throw new re([new tt("the group's authority",new De("Settings"))])}async readIndexes(e,t,r,s){let{breaks:o}=this.requester,i=await this.readPage(e,t,r,s);try{
return await this.checkReceipts(i,r),await this.checkFloor(i,o,t,r),i}catch(a){if(!ha(a)||o===this.requester.breaks)throw a;return this.readIndexes(e,t,r,s)}}async checkFloor(e,t,r,s){let[{stream:o,position:i},
{floor:a,joined:c}]=[e.state.head,e.storedMember];if(ne(o)){a>Us(r,0n,i+1n).start&&await this.checkAdmission(e,t,s);return}r.kind==="MessagesBefore"&&e.page.length>0||a<=Us(r,0n,i+1n).start||this.admitted.
get(o)===c||(await np(e,t,this.requester,s),t===this.requester.breaks&&this.admitted.set(o,c))}async checkAdmission({state:e,admission:t},r,s){if(this.ownJoin===t)return;if((await this.readPage(e.tip.
group,{kind:"From",start:t,count:1},s)).admission!==t||r!==this.requester.breaks)throw new q("NoAccess");this.ownJoin=t}async makeRoomForReceipt(e,t,r){let{receipts:s}=this.requester.ledger,o=()=>{let i=s.
floor(e);return s.within(e,i,Sr).length<F0?null:s.oldestWindow(e,i,Sr)};try{return await this.readReceipts(e,Sr,o,t,r)}catch(i){if(!ha(i)&&!this.requester.ledger.disputed.has(e))throw i;return(await this.
snapshotOf(Lx,{signal:t})).hangUp(),await this.readReceipts(e,Sr,o,t,r),!0}}checkReceipts({state:{head:e},storedMember:t},r){return this.checkReceiptsIn(e.stream,t.floor,e.position,r)}async checkReceiptsIn(e,t,r,s){
let{receipts:o}=this.requester.ledger,i=()=>o.oldestWindow(e,qe(o.floor(e),t),r);await this.readReceipts(e,t,i,s)}readReceipts(e,t,r,s,o){let i=c=>async l=>{let{floor:f}=(await this.readPage(e,c,l)).storedMember;
if(this.requester.ledger.receipts.within(e,t,f).length>0)throw new q("NoAccess")},a=()=>{let c=r();return c&&i(c)};return this.checks.untilDone(a,s,o)}async readPage(e,t,r,s={}){let[o,i]=[Math.min(t.count,
this.pageSlotsMax),performance.now()],a=0,c=l=>{a+=l};try{let l=()=>({kind:"Read",value:this.want(e,{...t,count:o})}),{value:f,hangUp:u}=await this.snapshot(l,{...s,signal:r,heard:c});return u(),o===this.
pageSlotsMax&&performance.now()-i<this.requester.timeLimitMs/4&&(this.pageSlotsMax=Math.min(2*o,A.slots)),f.answer.streams[0]}catch(l){let f=Math.floor(a/A.bodyBytes);if(!(l instanceof re)||f===0||o<=
1)throw l;return this.pageSlotsMax=Math.ceil(Math.min(f,o)/2),this.readPage(e,{...t,count:this.pageSlotsMax},r,s)}}pages(e,t,r,s,{isGap:o=!1,ofMessages:i=!1}={}){return Ex((c,l,f)=>this.read(e,c,l,o,f),
[t,r],s,{isGap:o,ofMessages:i})}async members(e,t,r){let s=new Map;for(let o=0;o<t.length;o+=A.namedUsers){let i=t.slice(o,o+A.namedUsers),a=()=>({kind:"Members",want:this.want(e,op),users:i}),{value:c,
hangUp:l}=await this.snapshot(a,{signal:r});l();let f=c.answer.streams[0];await this.checkReceipts(f,r);for(let[u,h]of f.rows)s.set(u,h)}return s}async*list(e,t,r){let s=ue;for(;s!==null;){let o={kind:"\
List",stream:e,map:t,from:s,rows:IS},[i,{breaks:a}]=[this.heads.get(e),this.requester],c=[...this.requester.ledger.receipts.of(e),...i?[i]:[]],l=(p,m,g)=>{let w=wx(p,m,t,g);return a===this.requester.breaks&&
Tx(c,[w.head]),w},{value:f,hangUp:u}=await this.requester.ask(o,l,{signal:r}).catch(p=>this.yieldToSeals(p,r,e));u(),this.checkUndisputed(e);let h={...f.answer.head,tenure:f.chain.current.number,statement:f.
answer.statement};h.id!==this.heads.get(e)?.id&&this.requester.ledger.receipts.add(h),await this.checkReceiptsIn(e,h.position,h.position+1n,r);let d=this.requester.losses.numbering(e);d.base!==Ie(f.chain.
current,0n)&&({numbering:d}=await this.read(e,op,r)),f.breaks===this.requester.breaks&&(yield{rows:f.answer.rows,numbering:d},s=f.answer.next)}}async*offers(e){let t=ue;for(;t!==null;){let{value:r,hangUp:s}=await this.
requester.ask({kind:"Offers",after:t},yx,{signal:e});s(),yield*r.answer.offers,t=r.answer.next}}want(e,t){return{stream:e,known:this.heads.get(e)?.position??null,window:t}}async yieldToSeals(e,t,r){let{
chain:s,ledger:o}=this.requester;if(!s||!sp(e))throw e;r&&this.checkUndisputed(r),Ox(e,"Fork")&&await this.seekProof(t);let i=new n(this.requester.blank()),a=({stream:h,tenure:d})=>d<s.current.number&&
!o.disputed.has(h),c=[...this.heads.values(),...o.receipts.all()].filter(a);c.sort((h,d)=>Number(h.position-d.position));let l=e instanceof ze?[e]:[],f=async({stream:h,tenure:d,statement:p})=>{let m={
kind:"Seal",stream:h,tenure:d,shown:p??null},{value:g,hangUp:w}=await this.requester.ask(m,bx,{signal:t});return w(),g.answer};for(let h of new Set(c.map(({stream:d})=>d))){let d={readAt:m=>i.readPage(
h,{kind:"From",start:m,count:1},t),sealOf:f},p=0n;try{for(let m of c.filter(g=>g.stream===h)){p=m.position;let g=await Ax(m,d);if(!g)continue;let w=c.map(y=>y.tenure===m.tenure?o.beyondSeal(s,y,g):null);
l.push(new ze(w.find(Boolean)??null)),this.giveUp(m,qe(m.position,g.position),i.heads.get(h));break}}catch(m){if(ha(m))continue;if(m instanceof ua){h!==s.group&&o.disputed.set(h,p);continue}if(l.length===
0)throw m;break}}throw r&&l.length===0&&this.checkUndisputed(r),o.proof?.tenures.every(h=>h===s.current.number)&&l.every(h=>h===e)&&l.push(new ze(o.proof?.evidence??null)),l.find(({evidence:h})=>h)??l[0]??
e}checkUndisputed(e){if(this.requester.ledger.disputed.has(e))throw new ze(null)}withoutDisputed(e){let{disputed:t}=this.requester.ledger,r=Sx(e,({state:s,storedMember:o})=>o.floor<=(t.get(s.head.stream)??
-1n));for(let s of t.keys())r.disputed.includes(s)||t.delete(s);for(let s of r.disputed)this.hide(s,Sr);return r}async seekProof(e){let{requester:t,heads:r}=this,s=async(o,i,a)=>{let c=await fa(o,i,new Map,
a);return t.ledger.keepProof(o,r,a),c};for(let{stream:o,position:i,statement:a}of[...r.values()]){if(t.ledger.proof)return;if(!a)continue;let c={stream:o,known:null,window:{kind:"From",start:i,count:1}};
try{(await t.ask({kind:"Read",value:c},s,{signal:e})).hangUp()}catch(l){if(!ha(l))return}}}giveUp({stream:e,tenure:t},r,s){this.heads.get(e)?.tenure===t&&this.heads.delete(e),this.requester.ledger.forget(
e,t),s&&this.hold(s),this.cursors.rewind(e,this.requester.losses.numbering(e).position(r)),this.rewinds++}crossLoss(e,t){let{ledger:r,losses:s}=this.requester;s.setAside(e,[...this.heads.values(),...r.
receipts.all()]);for(let l of[this.heads,this.unasked,this.admitted,r])l.clear();this.ownJoin=null;let i=e.tenures.filter(({copied:l,record:f})=>l!==null&&!t.has(f)).find(({loss:l})=>t.tenures.some(f=>f.
loss===l)),{cursors:a,left:c}=this.cursors.saved();if(i)for(let[l]of[...a,...c])this.cursors.rewind(l,Ie(i,0n))}snapshot(e,t){let r=e(),s=la(r)?.stream;return this.continuation(e,t).catch(o=>this.yieldToSeals(
o,t.signal,s))}async continuation(e,{linked:t,turn:r,...s}){let{ledger:o}=this.requester,{receipts:i}=o,a=({stream:R})=>!o.disputed.has(R),c=()=>({operation:e(),held:new Map([...this.heads].filter(([,
R])=>a(R))),promised:i.all().filter(a),breaks:this.requester.breaks}),{operation:l,held:f,promised:u,breaks:h}=c(),d=()=>(h!==this.requester.breaks&&({operation:l,held:f,promised:u,breaks:h}=c()),l),p=new Map,
m=()=>{let R=ox([...f.values(),...u].filter(({stream:C})=>C===(la(l)?.stream??C))),$=[...new Set(R.flatMap(({statement:C})=>C?.signature??[]))],P={salt:rn(16),signatures:$},G=Wd(P);return p.set(b.nonce(
G).slice(0,32),{named:R,precedents:P}),G},g=new WeakMap,w=async(R,$,P)=>{try{let G=await fa(R,$,f,P,t);return Tx(u,G.statement.value.heads),g.set(G,P),G}catch(G){if(!rp(G))throw G;o.keepProof(R,f,P);let C=p.
get($.nonce);throw C&&o.keepRollback(R,C.named,{ask:$,precedents:C.precedents},P),G}},y=await this.requester.ask(d,w,{...s,secret:m}).finally(()=>r),{chain:k}=y.value;if(k.current.record!==this.requester.
chain?.current.record)return y.hangUp(),this.continuation(e,s);let S=l.kind==="Open"?this.withoutDisputed(y.value.answer):y.value.answer,{statement:I}=S;try{let R=la(l);R&&this.checkUndisputed(R.stream);
let $=S.streams.flatMap(({page:P})=>P);o.record(k,I,$);for(let P of S.streams)o.hindsight.checkPage(k,P)}catch(R){throw y.hangUp(),R instanceof De?new re([new tt("the group's authority",R)]):(o.keepProof(
k,f,g.get(y.value.answer)),R)}let T=l.kind!=="Open"||this.hasRoomFor(I.value.heads);for(let{state:R,storedMember:$,page:P,numbering:G}of S.streams){let{survivors:C,rewind:te}=this.requester.losses.follow(
k,R.head.stream,G);for(let V of C)i.add(V);te!==null&&this.cursors.renumber(R.head.stream,te);let Q=R.head.stream!==k.group&&!ne(R.head.stream);if(!T&&Q&&!this.has(R.head.stream))continue;let U=f.get(
R.head.stream);this.hide(R.head.stream,$.floor),i.trees.set(R.head.stream,R.tip.tree),this.hold({...R.head,tenure:k.current.number,statement:I},U&&U.position>=$.floor?U:void 0,P)}if(l.kind==="Open"){let R=new Set(
S.streams.map(({state:P})=>P.head.stream)),$=P=>R.has(P)||ne(P)&&R.size>0;for(let{stream:P}of[...f.values(),...u])$(P)||this.hide(P,Sr)}return Rx(i),Cx(i,k),{...y,value:{answer:S,chain:k,breaks:h}}}hasRoomFor(e){
let t=[...this.heads.values(),...this.requester.ledger.receipts.all(),...e];return new Set(t.map(({stream:r})=>r)).size<=ws}};function ha(n){return n instanceof q&&n.refusal==="NoAccess"}function Tx(n,e){
let t=new Map(e.map(({stream:r,position:s})=>[r,s]));for(let{stream:r,position:s}of n)x(s<=(t.get(r)??s),"Rollback")}var Sf=class{parts;last=Promise.resolve();constructor(e){this.parts=e}dismiss(e){let t=this.listed(e);t&&this.parts.requester.record.change(t,kl),this.parts.hastenOutbox()}repeat(e){let t=this.last.then(
()=>this.repeatNow(e));return this.last=t.catch(()=>{}),t}listed({addressed:e}){let{fates:t,record:r}=this.parts.requester,s=r.find(Rt(e.entry));return s&&t.listed(s)?s:void 0}async repeatNow(e){let{keeper:t,
requester:r,reader:s,directory:o,courier:i,erasures:a}=this.parts;await t.persist(),await a.repeat();let[{record:c},l]=[r,this.listed(e)];if(!l)return null;c.change(l,r.fates.judging("Waiting"));let f=await i.
rounds(new Ar(r,l)).catch(d=>{throw d instanceof cn&&c.change(c.latest(l)??l,{status:l.status}),d}),u=c.latest(l);if(!u||u.status.kind==="Sent"||u.status.kind==="Discarded")return f;if(u.status.kind===
"Lost"||u.status.kind==="Refused"&&u.status.refusal==="AlreadyMember")return c.change(u,{isTold:!0}),null;if(u.status.kind==="Refused")throw On(e.addressed,u.status.refusal);if(u.status.kind==="OverQu\
ota")throw new vt(u.status.quota);let h=(await s.probe(W())).streams.map(({state:d})=>d.head.stream);throw h.includes(u.stream)?new jt([u.addressed??e.addressed],new q("DeadlinePassed")):h.includes(o.
group)?new q("NoAccess"):new Sn}};var _S=n=>["Lied","Declined"].includes(`${Ic(n)}`),Ef=class{router;probeErrors=[];sourceErrors=[];checkErrors=[];homeHasSpoken=null;isHelping=!1;errand=new AbortController;challenge=null;constructor(e){
this.router=e}act(e){let{router:t}=this;(e.type==="Probe"||e.type==="Vouch")&&this.help("Home","Unavailable"),e.type==="Probe"?this.probe(e.limit):e.type==="Search"?this.search(e.source,e.limit):e.type===
"Check"&&t.user.home?this.check(t.user.home,e.limit):e.type==="Vouch"?this.vouch():e.type==="Cancel"?this.errand.abort():e.type==="Close"&&t.authority?.disconnect()}heed(e,t){let{directory:r,user:s}=this.
router;e.kind==="Chain"&&r.learn(e.value,s.home?.server);let o=e.kind==="Status"&&e.value.kind==="Check"&&e.value.value;return o&&o.server===r.chain?.current.server&&(this.challenge={asked:o,address:t},
this.router.tell({type:"Challenged"})),e.kind==="Chain"}help(e,t){let{directory:r,authority:s}=this.router,o=t==="Behind"&&e==="Direct"&&s;if(this.isHelping||!(o||t==="Unavailable"||t==="CutOff"))return;
this.isHelping=!0;let i=()=>{this.isHelping=!1};(o?r.show(s):Uy(this.router)).then(i,i)}async pingUntilSilent(e,t){let{directory:r}=this.router,s=o=>e.call({kind:"Chain",group:r.group,...r.held},o);for(;;){
await Lt(A.idleStatusRepeatMs+A.statusPeriodMs,t);let{outcome:o}=await un(s,Hn(0),t);if(o==="Silent"||o==="Failed")return}}async probe(e){let{signal:t}=this.renew(),r=i=>this.time(null,i,e),{outcome:s,
errors:o}=await un(r,e,t,this.router.authority??void 0);t.aborted||(this.probeErrors=o,this.router.tell({type:"Probed",outcome:s}))}async check(e,t){let r=new AbortController;this.homeHasSpoken=Lt(A.firstStatusMs+
e.path.timeoutMs(),r.signal).catch(()=>{});let s=(a,c)=>{let l=this.heed(a,c);if(r.abort(),a.kind==="Status"&&a.value.kind==="CutOff")throw new Error("it is cut off");return l},{outcome:o,errors:i}=await un(
a=>this.time(e,{...a,isInterim:s},t),t,W());r.abort(),this.checkErrors=i,this.router.tell({type:"Checked",outcome:o})}async time(e,t,r){let s=e??this.router.authority;if(!s)throw new Error("no address\
 to call");let{request:o,accept:i}=this.router.askTime(e?.server??null,r),{first:a}=await s.call(o,t);if(await i(a)===null){if(e||s===this.router.authority)throw new Error("its tenure has ended");return this.
time(null,t,r)}}async search(e,t){let{router:r}=this,{directory:s,user:o}=r,{signal:i}=this.renew(),a=r.authority?.addresses.join(),c=[...s.searchLinks().filter(m=>m.addresses.join()!==a),...o.home?[o.
home]:[]],[l,f]=[c[e],performance.now()],u=e>0?this.sourceErrors:[];l&&this.sourceErrors.length===0&&(this.sourceErrors=[new tt(`${l.addresses}`,"no answer")]);let{outcome:h,errors:d}=l?await un(m=>s.
ask(l,m),t,i,l):await Promise.resolve({outcome:"Failed",errors:[]});if(l&&h==="Answered"&&r.corroboration.heard(l,performance.now()-f),l!==o.home&&!(l?.server===r.authority?.server&&r.isDirect)&&l?.disconnect(),
i.aborted)return;this.sourceErrors=[...u,...d];let p=e+1>=c.length;p&&!r.authority&&r.failHopeless(m=>s.usable?_S(m):!!Eh(this.sourceErrors)),r.tell({type:"Searched",outcome:h,is_last:p})}async vouch(){
let[{authority:e,user:t},r]=[this.router,this.challenge];if(!e||!t.home||!r)return;let s=t.home.at(r.address);await un(async i=>{let{first:a}=await e.call({kind:"Attest",value:r.asked.nonce},i);a.kind===
"Attested"&&await s.call({kind:"Reached",value:a.value},i)},Hn(0),W()),this.router.isDirect||e.disconnect()}renew(){return this.errand=new AbortController,this.errand}};var Of=class{router;request;terms;caller;errors={Home:[],Direct:[]};way="Home";isAnswered=!1;calls={};abort=()=>this.reject(this.terms.signal.reason);constructor(e,t,r,s){this.router=e,this.request=t,
this.terms=r,this.caller=s,r.signal.addEventListener("abort",this.abort)}send(e,t){let r=e==="Home"&&this.calls.Home?.signal.aborted===!1;this.drop("Direct",e),r&&this.terms.lane==="live"&&t?.disconnect();
let s=new AbortController;[this.calls[e],this.way]=[s,e];let{signal:o}=s;t&&this.ask(e,t,o).catch(i=>o.aborted||this.reject(i))}reopen(){this.calls[this.way]?.abort(this.way==="Home"?new Error("the ho\
me has failed a request"):new No)}reject(e){this.isAnswered||(this.hangUp(),this.caller.reject(e))}hangUp(){this.terms.signal.removeEventListener("abort",this.abort),this.drop("Home","Direct"),this.router.
end(this.request)}drop(...e){for(let t of e)this.calls[t]?.abort()}async ask(e,t,r){let{router:s,request:o,terms:i}=this,a=i.attempt(e==="Home"?t.server:null,s.timeLeftMs(o));this.errors[e].length===0&&
(this.errors[e]=[new tt(t.addresses.join(),"no answer")]);let c=i.purpose??(i.lane==="history"||i.kind==="Reopen"?"Upkeep":"Live");s.corroboration.askAhead(e,c);let l;try{l=await t.call(a.request,{lane:i.
lane,wanted:s.corroboration.wanted(e,c),signal:r,isInterim:(h,d)=>{let p=this.heed(e,h,d);return p&&s.corroboration.askAhead(e,c),p},heard:h=>{i.heard?.(h),this.tell(e,{Heard:h})},inLine:()=>e==="Dire\
ct"&&this.tell(e,"Overloaded"),silent:()=>{i.troubled?.(),this.tell(e,"Silent")}})}catch(h){if(r.aborted||!(h instanceof re))throw h;return this.fail(e,h.errors)}let{first:f,address:u}=l;f.staples&&await s.
corroboration.takeStaples(t,e,c,f.staples),f.kind!=="Problem"&&f.kind!=="Chain"&&await s.corroboration.wait(e,c,s.timeLeftMs(o),r),e==="Direct"&&await s.errands.homeHasSpoken,r.throwIfAborted(),f.kind===
"Problem"&&f.value.kind==="UnknownGroup"&&t.avoid(u);try{let h=await a.accept(f);if(r.aborted)return;h===null?this.discard(e,t,l):this.win(e,h,t,l)}catch(h){r.aborted||this.fail(e,[new tt(u,h)])}}discard(e,t,{
address:r,first:s}){this.drop(e),this.terms.lane==="live"&&s.kind==="Snapshot"&&t.disconnect([r]),this.fail(e,[new tt(r,new Error("its tenure has ended"))])}win(e,t,r,{address:s,next:o}){let{router:i}=this,
a=e==="Direct"&&this.calls.Home?.signal.aborted===!1;this.drop(e==="Home"?"Direct":"Home"),a&&i.user.home?.disconnect(),[this.isAnswered,this.way]=[!0,e],this.tell(e,"Answered"),this.caller.resolve({value:t,
isViaHome:e==="Home",hangUp:()=>this.hangUp(),next:async(c,l)=>{let h=await o(c,d=>i.errands.pingUntilSilent(r.at(s),d),d=>(l(),r.avoid(s),i.exchange("live",{signal:d,purpose:"Upkeep"},i.askTime).then(
({hangUp:p})=>p(),()=>{}))).catch(d=>{if(d instanceof No)return{kind:"Renew"};throw d});return h?.kind==="Status"&&this.heed(e,h,s),h},end:c=>{c&&!this.calls[e]?.signal.aborted&&r.avoid(s),this.fail(e,
[new tt(s,c)]),this.hangUp()}})}heed(e,t,r){let{router:s}=this;if(e==="Direct")return!1;if(t.kind==="Status"){let o=!["Waiting","Idle","Overloaded","Congested"].includes(t.value.kind);t.value.kind==="\
Overloaded"&&this.isExcusedBy(t.value.value)&&this.tell(e,"Overloaded"),o&&!this.isAnswered&&this.terms.troubled?.(),o&&(this.errors.Home=[new tt(r,"it cannot reach the group's authority")]);let i=s.directory.
usable&&!s.authority;["CutOff","Congested"].includes(t.value.kind)&&!i&&this.fail(e,this.errors.Home,"CutOff")}return s.errands.heed(t,r)}isExcusedBy(e){let[{directory:t,guessTime:r},{purpose:s}]=[this.
router,this.terms];return!(s==="Check"||s==="FirstCheck")&&!this.isAnswered&&!!t.chain&&Z0(t.chain,e,r())}fail(e,t,r=Ic(t)){this.calls[e]?.abort(t[0]),this.errors[e]=t,this.router.errands.help(e,r),this.
tell(e,{Failed:r==="Unavailable"&&this.terms.isGap?{Busy:0}:r}),!this.isAnswered&&Object.values(this.calls).every(s=>s.signal.aborted)&&this.terms.troubled?.()}tell(e,t){this.router.tell({type:"Call",
request:this.request,way:e,news:t})}};var BS=1.5,Af=class{user;directory;askTime;guessTime;errands;corroboration;id;exchanges=new Map;place=null;constructor(e,t,r,s){this.user=e,this.directory=t,this.askTime=r,this.guessTime=s,this.id=e.dispatcher.
add(this),this.errands=new Ef(this),this.corroboration=new nf(e,t),t.changed=()=>this.noteChange()}get authority(){let{authority:e}=this.directory;return e?.addresses.length?e:null}get isDirect(){return[
...this.exchanges.values()].some(({way:e})=>e==="Direct")}get isAtHome(){return this.user.dispatcher.isAtHome(this.id)}get isRelayed(){return this.isAtHome&&this.directory.isRelay(this.user.home?.server??
null)}exchange(e,t,r){return new Promise((s,o)=>{let{signal:i,isGap:a,limitMs:c=this.user.timeLimitMs*(a?BS:1)}=t,l=t.kind??(a?"Gap":"Plain");i.throwIfAborted(),this.noteChange();let f=this.user.dispatcher.
hold(this);this.exchanges.set(f,new Of(this,f,{...t,lane:e,attempt:r},{resolve:s,reject:o}));let u=Math.min(Math.max(Math.ceil(c),0),Number.MAX_SAFE_INTEGER);this.tell({type:"Begin",request:f,kind:l,limit:u})})}end(e){
this.user.dispatcher.release(e),this.exchanges.delete(e)&&this.tell({type:"End",request:e})}timeLeftMs(e){return this.user.dispatcher.timeLeftMs(this.id,e)}tell(e){this.user.dispatcher.tell(this.id,e)}act(e){
let t="request"in e?this.exchanges.get(e.request):this.errands.act(e);t&&(e.type==="Send"?t.send(e.way,e.way==="Home"?this.user.home:this.authority):e.type==="Reopen"?t.reopen():t.reject(this.errorOf(
t.errors)))}failHopeless(e){for(let t of this.exchanges.values())e(t.errors.Home)&&t.reject(this.errorOf(t.errors))}noteChange(){let{authority:e,directory:t,place:r}=this,s=`${t.tenure} ${t.usable?.current.
key} ${e?.addresses}`;if(this.place={name:s,authority:e,hints:t.hints},r?.name!==s?this.tell({type:"Moved",is_located:e!==null}):r.hints!==t.hints&&this.tell({type:"Hinted"}),r?.authority?.server!==e?.
server){for(let o of this.exchanges.values())o.isAnswered&&o.way==="Direct"&&o.reopen();r?.authority?.disconnect()}}errorOf({Home:e,Direct:t}){let{checkErrors:r,probeErrors:s,sourceErrors:o}=this.errands,
i=[...e,...this.directory.usable?t.length>0?t:s:o];this.user.dispatcher.isAtHome(this.id)||i.push(...r.filter(({cause:c})=>it(c,"NotRegistered")));let a=this.user.home?.server===this.directory.chain?.
current.server;return Es(i,t.length>0?t:a?e:[])}};async function Ix(n,e,t,r){x(r.kind==="Tail","Shape");let{heads:s,request:o,tenure:i}=r.statement.value,a=s[0]&&t.get(s[0].stream);x(a,"Shape");let c=ml(n,r.statement);x(o===null,"OtherRequest");let l=new rs(
n),f=[],{tip:u,settings:h}=a,d=u.tenure;for(let g of r.steps){if(g.kind==="Slots"){let w=l.link(u,g.value,A.slots-f.length);for(let y of l.isBeyond?[]:w.commits)Ad(y,h),Md(y,h),y.entry&&(h=Xl(h,y.entry,
y.index)),d=y.header.tenure,f.push(y);u=w.tip}else u=l.skip(u,g.value,e);x(l.isBeyond||Mc(h)===u.roots.settings,"Settings")}x(!l.isOwedASlot,"Skipped"),x(s.length===1&&nr(Di(u),s[0]),"Head"),x(i>=d,"T\
enure"),l.checkUnderstood(),kn(kc(c.value)),Rd(f),x(Gr(...h.namings),"Settings"),new sr().check(n,f),l.warrant(u.stream,null,f,r.warrants);let p=await l.finish(),m=Nw(f).filter(({header:g})=>e!=="Head\
s"||g.class!=="Message");return{statement:c,commits:m.map(p),state:tp(u,h)}}var Mf=class{cursors;group;delivered=new Map;constructor(e,t){this.cursors=e,this.group=t;let r=e.saved();for(let[s,{messages:o}]of[...r.cursors,...r.left])this.delivered.set(s,o)}get hasMetLoss(){let{
delivered:e,cursors:t}=this;return[...e.values()].some(r=>r>he(r))||[...t.trails.values()].some(r=>r.loss>0)}hasUntold(e){return[...this.cursors.trails.values()].some(t=>new Ds(t).settleUnseen(kd(e)))}settle({
streams:e},t,r){let{cursors:s}=this,o=new Map;for(let a of e)o.set(a.state.head.stream,this.settleShown(a,t.current.loss,r));let i=new Set(o.keys());for(let[a,c]of s.trails){let l=!o.has(a)&&c.loss!==
t.current.loss&&c.settleUnseen(kd(t));l&&(o.set(a,[l]),this.group.rewind(a,l.start),this.delivered.delete(a))}return[...o].flatMap(([a,c])=>c.map(l=>({stream:a,...l,isCertain:i.has(a)})))}settleShown({
state:e,numbering:t,member:r,firstJoined:s},o,i){let{stream:a}=e.head,[c,l]=[this.cursors.progress(a),this.cursors.trails.get(a)],f=nt(this.delivered.get(a)??c?.messages??0n,l&&l.loss!==o?l.end:0n),u=qe(
f,c?.messages??f);this.delivered.set(a,t.renumbered(u));let h=i||u<f||!this.cursors.get(a)?t.lostSince(u,f):[],d=l&&l.loss!==o?l.settleShown(o,t):[],p=l?.fallTo(r.floor);if(p){let{commits:m,messages:g}=p[1].
messages===0n?Pn(s):p[1];this.group.rewind(a,qe(g,p[0]),m),this.delivered.delete(a),d.push({start:p[0],end:t.keptBefore(u)})}return[...h,...d.filter(m=>m.start<m.end&&(u===f||m.start<u))]}};async function*_x(n,e,t,r){let s=n.flatMap(({view:{state:o,numbering:i,page:a},cursor:c})=>{let[l,f]=[c.messages,i.position(o.head.position+1n)];return l<f&&a.at(-1)?.index!==o.head.position?[()=>t.read(
o.head.stream,{kind:"MessagesBefore",start:l,end:f,count:e},r,!0)]:[]});for(;s.length>0;)for(let{state:o,page:i}of await Promise.all(s.splice(0,8).map(a=>a()))){let a=i.filter(({isSkippable:c})=>!c);a.
length>0&&(yield{kind:"Newest",stream:o.head.stream,commits:a})}}function da(n){return JSON.stringify(n,function(e,t){let r=this[e];return typeof r=="bigint"?{$u64:String(r)}:r instanceof Uint8Array?{$bytes:Xh.encode(r)}:r instanceof Map?{$map:[...r]}:t})}function ip(n){
return JSON.parse(n,(e,t)=>typeof t?.$u64=="string"?BigInt(t.$u64):typeof t?.$bytes=="string"?Xh.decode(t.$bytes):t?.$map?new Map(t.$map):t)}var NS=3e4,Rf=class{reader;signal;wake;told=null;timer;reads=0;isAnnounced=!1;hasNews=!1;constructor(e,t,r){this.reader=e,this.signal=t,this.wake=r,t.addEventListener("abort",()=>clearTimeout(this.timer))}announce(){
this.isAnnounced||this.read(),this.isAnnounced=!0}takeNews(){let{hasNews:e}=this;return this.hasNews=!1,e}async read(){clearTimeout(this.timer);let e=++this.reads,t=await this.list().catch(()=>null);if(e!==
this.reads||this.signal.aborted)return;t?.length!==0&&(this.timer=setTimeout(()=>this.read(),NS));let r=t&&da(t);!this.isAnnounced&&(r===null||r===this.told)||([this.told,this.isAnnounced,this.hasNews]=
[r,!1,!0],this.wake())}async list(){let e=[];for await(let t of this.reader.offers(this.signal))e.push(t);return e}};var HS=800,Bx=n=>n.filter(({header:e})=>e.class==="Message"),Nx=n=>Bx(n).filter(({entry:e})=>e);function Hx(n,e){let t=Bx(e);return t.length<n.count||2*Nx(e).length>=n.count?gw(n,e.filter(({header:r})=>r.
class!=="Purge").length,t.length):e.find(({position:r})=>r===t[0]?.purge)?.entry?.content.kind==="Expire"?0:Math.max(Math.min(t.length,HS-t.length),0)}function Px(n,e){let t=Nx(e).at(-n.count);return t?
e.slice(e.indexOf(t)):e}var Cf=1e4,PS=2e3,Lf=class{parts;wake;isAnswered=!0;dueAt;earlyAt;looksLive=!1;underWay=[];outcomes=[];owed=null;receipt=null;newestReceipt=null;removals=new Map;lapse=null;constructor(e,t){this.parts=
e,this.wake=t,[this.dueAt,this.earlyAt]=[this.nextDue(),this.nextEarly()]}setLooksLive(e){e&&!this.looksLive&&this.earlyAt<=performance.now()&&(this.earlyAt=this.nextEarly()),this.looksLive=e}hasten(){
this.dueAt=Number.NEGATIVE_INFINITY,this.wake()}retry(){this.isAnswered||(this.dueAt=Math.min(this.dueAt,performance.now()+Cf*Math.random()))}settle(){this.lapse||(this.lapse={at:performance.now()+ef.
alone,isChecked:!1},this.parts.requester.restsOnVouches&&(this.dueAt=Math.min(this.dueAt,this.lapse.at))),this.removals.clear(),[this.owed,this.isAnswered]=[null,!0],this.outcomes=this.outcomes.filter(
e=>"error"in e&&e.error instanceof ze)}noteRemoval({stream:e,position:t}){this.removals.set(e,t)}noteReceipt(e){this.newestReceipt=e,this.wake()}waited(e){for(let t of[this.owed,this.receipt])t&&(t.graceMs-=
e)}poll(e,t){for(let s of this.outcomes.splice(0)){if("error"in s){if(s.error instanceof ze)throw s.error;if(!(s.error instanceof re))return null;this.isAnswered=!1;continue}if(US(s.shown,s.before))return null;
this.isAnswered=!0,this.owed??={shown:s.shown,graceMs:Cf}}if(this.owed&&this.isMet(this.owed.shown,e)&&(this.owed=null),this.owed&&this.owed.graceMs<=0)throw new Eo;let r=performance.now();return this.
isReceiptLate(e)&&!this.owed&&this.underWay.length===0&&(this.dueAt=r),r>=this.due&&(r-(this.underWay[0]?.began??r)>Cf&&(this.isAnswered=!1),this.check(t,[...e.keys()].filter(ne))),Math.min(this.due-performance.
now(),this.owed?.graceMs??1/0,this.receipt?.graceMs??1/0)}get due(){return this.looksLive&&this.underWay.length===0?Math.min(this.dueAt,this.earlyAt):this.dueAt}isReceiptLate(e){let t=i=>(e.get(i.stream)?.
head??i).position<i.position,{receipt:r,newestReceipt:s}=this,o=r!==null&&t(r.head);return o&&r.graceMs>0?!1:([this.receipt,this.newestReceipt]=[s&&t(s)?{head:s,graceMs:PS}:null,null],o)}isMet({heads:e,
tenure:t},r){let s=({stream:o,position:i})=>{let a=r.get(o);return a?a.head.position>=i&&a.tip.tenure>=t:i<(this.removals.get(o)??0n)};return e.every(s)&&e.filter(({stream:o})=>r.has(o)).length>=r.size}async check(e,t){
let{reader:r,requester:s}=this.parts,o={began:performance.now(),own:new AbortController},i=AbortSignal.any([e,o.own.signal]);this.underWay.splice(1,1,o)[0]?.own.abort();let a=this.nextDue();this.dueAt=
Math.max(a,performance.now()+A.statusPeriodMs),this.earlyAt=this.nextEarly();let c=this.lapse?.isChecked?"Check":"FirstCheck",l=[...r.heads.values(),...s.ledger.receipts.all()],f=[...r.heads.values()].
filter(({stream:d})=>!ne(d)||t.includes(d)),h=await s.ask(pd(f,t),(d,p,m)=>tw(d,p,f,m),{signal:i,purpose:c}).then(({value:d,hangUp:p})=>{p(),this.lapse&&(this.lapse.isChecked||=this.lapse.at<=o.began);
let m=d.answer.statement.value,g=d.answer.heads.filter(({stream:w})=>!s.ledger.disputed.has(w));return{shown:{...m,heads:g},before:l}},d=>({error:d}));(!i.aborted||"error"in h&&h.error instanceof ze)&&
this.outcomes.push(h);for(let{own:d}of this.underWay.splice(0,this.underWay.indexOf(o)+1))d.abort();this.underWay.length===0&&(this.dueAt=Math.min(this.dueAt,a)),this.wake()}nextEarly(){return performance.
now()+Math.max(Cf,this.parts.user.spotCheckAfterMs/4)*(1+Math.random())}nextDue(){return performance.now()+this.parts.user.spotCheckAfterMs*(1+Math.random())}};function US({heads:n},e){let t=new Map(n.
map(r=>[r.stream,r]));return e.some(r=>{let s=t.get(r.stream);return s!==void 0&&s.position<=r.position&&s.id!==r.id})}function Ux({floor:n,first:e,joined:t,end:r},s,o,i){return s&&!s.isLeft?{kind:he(s.commits)>0n&&s.commits<n?"Returned":"Continued",cursor:ad(cd(s,n),r)}:s?{kind:"Entered",cursor:s.messages>r?Pn(t):cd(
s,n)}:o?{kind:"Entered",cursor:Pn(qe(i,e))}:{kind:"First",cursor:Pn(i)}}var DS=new TextDecoder("utf-8",{ignoreBOM:!0});function Tf({header:n,stream:e,position:t,entry:r}){return r?.content.kind!=="Message"||r.content.content_type!=="text/plain"?null:{id:n.author,stream:e,
position:t,author:r.author,text:DS.decode(r.content.body)}}async function*Dx(n,e,t){for await(let r of n){for(let s of r.kind==="Commits"?r.commits.flatMap(o=>Tf(o)??[]):[])e.handling=s,e.confirm(),yield s;
e.handling=null,e.confirm(),await t.persist()}}var ap={least:16,most:200,together:256},FS=4096,If=class{parts;closed=new AbortController;round=new AbortController;offers;spotChecks;wake=()=>{};isUpstreamDown=!1;isSilent=!1;isReachable=!0;cursors;mode;screen;isNewestFirst;followed=new Map;opened=null;screens=new Map;breaks=null;lost;announcedTenure=null;constructor(e,t){
this.parts=e;let{reader:r}=e;if(r.tailing)throw new Error("this group already has an open session");t.signal?.throwIfAborted(),this.cursors=e.cursors.openSession(),this.lost=new Mf(this.cursors,e.cursors),
this.mode=t.mode??"Full",this.screen=(this.mode==="Full"?Ot:pw)(t.screen??50),this.isNewestFirst=(t.newestFirst??!1)&&this.mode!=="Heads",this.spotChecks=new Lf(e,()=>this.wake()),e.spotChecks=this.spotChecks,
this.offers=new Rf(r,this.closed.signal,()=>this.wake()),e.renew=()=>this.round.abort(),r.tailing=!0;let s=()=>this.close();t.signal?.addEventListener("abort",s),this.closed.signal.addEventListener("a\
bort",()=>{this.round.abort(),t.signal?.removeEventListener("abort",s),r.tailing=!1,this.opened?.hangUp()})}close(){this.closed.abort()}async open(e,t={}){let{reader:r,directory:s}=this.parts;this.opened?.
hangUp();let o=[s.group,...e.map(({stream:u})=>u)],i=0,a=u=>{i+=u},c=u=>r.open({joins:e,tail:this.mode,expected:o,windowOf:u},{...t,signal:this.round.signal,heard:a}),l=u=>Ps(u)&&i>FS?{...u,count:0}:u,
f=await c(u=>l(this.windowOf(u))).catch(u=>{if(!(u instanceof re)||i<A.bodyBytes)throw u;return c(h=>({...this.windowOf(h),count:0}))});this.opened=f,this.parts.reached(),this.parts.erasures.review(f.
value.answer),this.announcedTenure??=f.value.chain.current.number,this.round.signal.aborted&&f.hangUp(),this.screens.clear();for(let u of Gi(this.screen)?f.value.answer.streams:[]){let{stream:h}=u.state.
head;this.cursors.get(h)||this.screens.set(h,await this.wholeScreen(u))}return f}async wholeScreen(e){let[{stream:t},r]=[e.state.head,e.member.floor];for(let{page:s}=e;;){let o=Hx(this.screen,s),i=s[0]?.
position??Go(e);if(o===0||i<=r)return s;let a={kind:"MessagesBefore",start:r,end:i,count:o},c=await this.parts.reader.read(t,a,this.round.signal,!0).catch(l=>{if(!(l instanceof q)||Fx(l))throw l});if(c?.
page.at(-1)?.index!==he(i)-1n)return s;s=Px(this.screen,[...c.page,...s])}}session(e){let{streams:t}=e.value.answer,{isResumed:r}=this.cursors;if(!r){let o=t.map(i=>[i.state.head.stream,this.start(i).
cursor]);for(let[i,a]of o)this.cursors.move(i,a);this.cursors.confirm()}let s=this.handOver(this.events(e,r));return{snapshot:e.value.answer,texts:()=>Dx(s,this.cursors,this.parts.keeper),spotCheck:()=>this.
spotChecks.hasten(),reconnect:()=>{this.parts.user.links.transport.forgetConnections?.(),this.round.abort()},close:()=>this.close(),[Symbol.asyncIterator]:()=>s}}windowOf(e){let t=this.cursors.get(e);
if(!t)return this.screen;let r=Math.floor(ap.together/this.cursors.count),s=Math.min(Math.max(r,ap.least),ap.most),o={start:he(this.nextOf(t)),count:this.mode==="Heads"?0:s};return this.mode==="Messag\
es"?{kind:"MessagesFrom",...o,end:ns}:{kind:"From",...o}}nextOf({commits:e,messages:t}){return this.mode==="Full"?e:t}wouldSkip(e,t){let r=this.cursors.get(e);return this.breaks!==this.parts.directory.
breaks?!0:this.mode==="Heads"||r===void 0?!1:this.parts.requester.losses.numbering(e).renumbered(this.nextOf(r))<t}async*tellLost(e,t,r,s){let o=r!==this.breaks,i=o?this.parts.requester.fates.lost():[],
a=new Set(i.map(({addressed:l})=>l.stream));o&&(this.announcedTenure=Math.min(this.announcedTenure??0,t.current.number));let c=r>0||t.current.loss>0||this.lost.hasMetLoss;c&&o&&await this.parts.keeper.
persist(),[this.breaks,this.cursors.loss]=[r,t.current.loss];for(let l of c&&s?this.lost.settle(e,t,o):[])a.delete(l.stream),yield{kind:"Lost",...l};c&&this.cursors.confirmLosses();for(let l of a)yield{
kind:"Lost",stream:l,start:0n,end:0n,isCertain:!0}}async*handOver(e){for await(let t of e){if(this.closed.signal.aborted)return;let r=typeof t=="function"?t():t;"commits"in r&&this.cursors.noteDelivery(
r.stream,r.commits),"notices"in r&&this.cursors.noteDelivery(r.stream,r.notices),yield r,this.cursors.confirm()}}async*events(e,t){let r=e;try{for(let s=0,o=!1;!this.closed.signal.aborted;){try{r??=yield*this.
reopen(o?"Plain":"Reopen"),s=0;let i=yield*this.catchUp(r.value,t||r!==e);if(this.followed.size===0)return;i&&(yield*this.tail(r)),r.end()}catch(i){if(!this.round.signal.aborted){if(Fx(i))throw i;r?.end(
i),yield{kind:"Reconnecting",cause:i},r||await Lt(Cs(++s),this.round.signal).catch(()=>{})}}r?.hangUp(),[r,o]=[null,this.round.signal.aborted],this.round.abort(),this.round=new AbortController}}finally{
this.close()}}async*reopen(e){let t=()=>{},r=new Promise(o=>{t=o}),s=this.open([],{kind:e,troubled:t});return await Promise.race([s,r])||(yield*this.setUpstreamDown(!0)),s}*setUpstreamDown(e){this.isUpstreamDown&&
!e&&this.spotChecks.retry(),this.isUpstreamDown=e,yield*this.tellReachable()}*tellReachable(){let e=!this.isUpstreamDown&&!this.isSilent&&this.spotChecks.isAnswered;this.isReachable!==e&&(this.isReachable=
e,yield{kind:"Reachable",isReachable:e})}*announce(e=this.parts.directory.chain){!e||e.current.number<=(this.announcedTenure??-1)||(this.announcedTenure=e.current.number,yield{kind:"Handoff",chain:e})}async*catchUp({
answer:e,chain:t,breaks:r},s){let[{cursors:o},i]=[this,P0(this.mode,s)];this.spotChecks.settle(),this.isSilent=!1,yield*this.setUpstreamDown(!1),yield*this.announce(t),yield*this.tellLost(e,t,r,s),this.
followed.clear();for(let{state:u}of e.streams)this.followed.set(u.head.stream,u);for(let[u]of o.saved().cursors)this.followed.has(u)||(yield()=>this.remove(u));let a=e.streams.map(u=>({view:u,...this.
start(u)})),c=new Set([...this.followed.keys()].filter(u=>o.progress(u)?.isLeft)),l=({view:u,cursor:h})=>{let[{stream:d},{floor:p}]=[u.state.head,u.member],m=o.progress(d)??Pn(0n);if(m.commits<p)for(let g of o.
trailsOf(d,h.commits))g.noteRise(p,m);o.progress(d)===void 0?o.move(d,h):r===this.parts.directory.breaks&&o.move(d,this.start(u).cursor)};for(let u of a.filter(({kind:h})=>h==="Returned"))yield()=>(l(
u),{kind:"StreamRemoved",stream:u.view.state.head.stream});yield()=>(a.forEach(l),{kind:"Snapshot",snapshot:e}),yield*this.announce();let f=a.filter(({kind:u})=>this.isNewestFirst&&u!=="First");yield*_x(
f,this.screen.count,this.parts.reader,this.round.signal);for(let{view:u,cursor:h}of a){let[{state:d,numbering:p},m]=[u,this.screens.get(u.state.head.stream)],g=this.nextOf(h);if(this.mode==="Heads"&&!(m?.[0]&&
m[0].position<=g))continue;let w=i==="Full"?void 0:Bw(m??[]),y=w&&(c.has(w.stream)||w.position>u.firstJoined);for await(let k of this.backlog(u,y?[]:m??u.page,g)){let[S,I]=[k.slice(0,w?k.indexOf(w)+1:
0),g];if(w&&S.length>0&&(yield()=>this.deliver("Full",S,d,I,w),[k,g]=[k.slice(S.length),p.renumbered(w.position+1n)],k.length===0))continue;let[T,R]=[g,k.at(-1)];if(!R||this.wouldSkip(R.stream,T))return!1;
yield()=>this.deliver(i,k,d,T,R),g=p.renumbered(R.position+1n)}if(g<Go(u))return!1}return a.some(({view:u})=>this.wouldSkip(u.state.head.stream,Go(u)))?!1:(yield{kind:"CaughtUp"},!0)}start(e){let[{cursors:t},
{member:r,numbering:s},{stream:o,position:i}]=[this,e,e.state.head],a=Gi(this.screen)?this.screens.get(o)?.[0]?.position??Go(e):s.position(Us(this.screen,e.storedMember.floor,i+1n).start),c={floor:r.floor,
first:e.firstJoined,joined:r.joined,end:Go(e)};return Ux(c,D0(t.progress(o),s),t.isResumed,a)}async*backlog(e,t,r){let[{head:s},{numbering:o}]=[e.state,e],i=(h,d)=>this.parts.reader.pages(s.stream,h,d,
this.round.signal,{isGap:!0,ofMessages:this.mode!=="Full"}),[a,c]=[t.filter(({position:h})=>h>=r),Go(e)],l=o.position((a.at(-1)?.index??s.position)+1n),f=[i(r,a[0]?.position??c),[a],i(l,c)],u=r;for(let h of f)
for await(let d of h){if(d[0]?.position!==u)return;u=o.position((d.at(-1)??d[0]).index+1n),yield d}}deliver(e,t,r,s,o){let[{stream:i,position:a},c]=[o,this.parts.user.key.public],l=w=>Or(w,c)||w.entry&&
Cc(w.entry)===c,f=t.filter(w=>this.mode==="Full"||!w.isSkippable||l(w)),u=this.cursors.get(i)??Pn(s),h=H0(u,e,s,a+1n,f);this.cursors.move(i,h),this.lost.delivered.set(i,h.messages),this.parts.erasures.
noteCommits(this.breaks,f)&&this.parts.erasures.repeat()?.catch(()=>{});let d=({header:w})=>w.class==="Message"||w.class==="Purge",p=new Set(f.filter(w=>U0(u,h,w.position,d(w)))),m=({isSkippable:w,entry:y})=>!w||
y&&Cc(y),g=f.filter(w=>!p.has(w)&&!d(w)&&m(w));return{kind:"Commits",stream:i,commits:[...p],notices:g,end:a+1n,state:r}}remove(e){this.followed.delete(e);let t=this.cursors.progress(e);return this.cursors.
move(e,t&&Ho(t)),{kind:"StreamRemoved",stream:e}}async*nextFrame(e,t){let{signal:r}=this.round,s;for(;;){this.spotChecks.setLooksLive(this.isReachable&&this.parts.requester.isRelayed);let o=this.spotChecks.
poll(this.followed,r);for(yield*this.tellReachable();this.offers.takeNews();)yield{kind:"Offers"};if(o===null)return{kind:"Renew"};let i=performance.now();s??=e.next(t,()=>{this.isSilent=!0,this.wake()});
let a=new Promise((l,f)=>{this.wake=()=>l(null),s?.then(u=>l({frame:u}),f)}),c=await An(a,o,r);if(this.spotChecks.waited(performance.now()-i),!!c)return this.isSilent=!1,c.frame}}async*tail(e){let{directory:t,
requester:r,reader:s,user:o}=this.parts,i=e.value.chain,a=c=>c&&e.value.answer.disputed.includes(c.stream);for(let c=!1;this.followed.size>0;){let l=yield*this.nextFrame(e,c?A.idleStatusPeriodMs:A.statusPeriodMs),
f=t.chain??i;if(!l&&f.current.number>i.current.number)return;if(!l)throw new Error("the server ended the tail");if(c=l.kind==="Status",l.kind==="Renew")return;if(l.kind==="Problem")throw new _e(l.value);
if(l.kind==="Chain"&&t.learn(l.value),this.breaks!==t.breaks)return;if(l.kind==="Status"&&(yield*this.setUpstreamDown(!["Waiting","Idle","Overloaded","Congested"].includes(l.value.kind))),l.kind==="Of\
fers"&&this.offers.announce(),yield*this.announce(),l.kind==="Chain"||l.kind==="Status"||l.kind==="Offers")continue;if(!e.isViaHome&&l.kind==="Tail"&&l.statement.value.tenure<f.current.number)return;if(l.
kind==="Tail"&&a(l.statement.value.heads[0]))continue;let{statement:u,commits:h,state:d}=await Ix(f,this.mode,this.followed,l);if(this.breaks!==t.breaks)return;let{stream:p}=d.head;r.ledger.record(f,u,
h),r.ledger.hindsight.check(f,h);let m=(this.followed.get(p)??d).head,[g,w]=[Ie(f.current,m.position+1n),Ie(f.current,d.head.position)];this.followed.set(p,d),s.hold({...d.head,tenure:u.value.tenure,statement:u},
m,h);let y=h.find(({entry:k})=>k&&Cc(k)===o.key.public);if(this.wouldSkip(p,g))return;if(y){let k=h.slice(0,h.indexOf(y)+1);yield()=>this.deliver(this.mode,k,d,g,y),this.spotChecks.noteRemoval(Bl(y));
let S=p===t.group?[...this.followed.keys()].filter(ne):[];for(let I of[p,...S])yield()=>this.remove(I)}else g<=w&&(yield()=>this.deliver(this.mode,h,d,g,{stream:p,position:w}))}}};function Go({state:n,
numbering:e}){return e.position(n.head.position+1n)}function Fx(n){return n instanceof q?n.refusal!=="NoAccess":Sh(n)||[En,Xt,Ht,ze].some(e=>n instanceof e)}var _f=class{state;store=null;written=null;last=Promise.resolve();next=null;hasCursors=!1;constructor(e){this.state=e}persist(){return this.hasCursors=!0,this.persistRecord()}persistRecord(){return this.
next??=this.last.then(async()=>{this.next=null;let e=()=>{},{hasCursors:t}=this;this.hasCursors=!1,await this.store?.update(r=>(r!==null&&r!==this.written&&this.state.merge(r),t&&this.state.releaseCursors(),
{text:this.written,done:e}=this.state.write(),this.written)),e()}),this.last=this.next.catch(()=>{}),this.next}};var Kn=class n extends bf{id;parts;outbox;writer;repeats;rival=null;markers=[];onActed=new Set;constructor(e,t,r,s={tenure:0}){super(),this.id=t,se(v,t);for(let p of r)se(Ce,p);let o=new Po(e,t,p=>md(
this.parts,p).length>0);o.expect(0,r),o.want(s);let i=new Af(e,o,(p,m)=>a.askTime(p,m),()=>a.time.guess()),a=new mf(e,o,i),c=new Fo,l=()=>{let p=a.record.all(),m=!o.hasChangedBranch&&this.rival;return{
text:rf(m?{...m,...this.savedWrites()}:this.savedHandled(c.saved("released"))),done:()=>a.record.noteStored(p)}},f=new _f({merge:p=>this.merge(p),write:l,releaseCursors:()=>c.release()}),u=p=>{for(let m of this.
onActed)m(p)};a.receipted=u;let h=()=>{this.outbox.hasten(),u()},d={user:e,directory:o,requester:a,reader:new kf(a,c),cursors:c,keeper:f,reached:h,hastenOutbox:()=>this.outbox.hasten()};this.parts=Object.
assign(d,{courier:new Cl(d),erasures:new jl(d)}),this.repeats=new Sf(d),this.outbox=new zl(d),this.writer=new Zl(d,this.outbox),o.crossed=(p,m)=>{this.parts.reader.crossLoss(p,m),this.outbox.hasten()}}static restore(e,t){
let r=Pd(t),s=new n(e,r.group,r.hints),{directory:o,reader:i,cursors:a}=s.parts;r.chain.records.length>0&&o.learn(r.chain);for(let[c,l]of r.silences)o.silences.set(c,l);i.restore(r),s.parts.requester.
losses.merge(null,r.losses),a.merge(r);for(let[c]of r.cursors)ne(c)&&i.channels.add(c);return s.parts.requester.record.merge(r.record),s.parts.requester.erased.merge(r.erased),s.markers=r.markers,s}save(){
return this.parts.cursors.confirm(),rf(this.savedHandled())}keepIn(e){this.parts.keeper.store=e,this.outbox.wake()}handOn(e){this.outbox.handOn(e.outbox),e.parts.requester.record.merge(this.parts.requester.
record.saved()),e.parts.requester.erased.merge(this.parts.requester.erased.saved()),e.parts.keeper.store=this.parts.keeper.store}withdrawTexts(e){Gw(this.parts.requester.record,e)}persist(){return this.
parts.cursors.confirm(),this.parts.keeper.persist()}aside(){let{user:e,keeper:t,requester:r,directory:s}=this.parts,o={record:{items:[],madeWay:0n},erased:[]};return{copy:()=>n.restore(e,rf({...this.savedHandled(),
...o})),persist:()=>t.persist(),meetLoss:async({parts:c})=>{s.learn(c.directory.known),await this.snapshot(),await t.persistRecord()},fates:r.fates,losses:r.losses}}savedHandled(e=this.parts.cursors.saved()){
let{directory:t,reader:r}=this.parts;return{group:this.id,chain:t.known,hints:t.savedHints,silences:[...t.silences],...r.saved(),...e,losses:this.parts.requester.losses.saved(),...this.savedWrites()}}savedWrites(){
let{record:e,erased:t}=this.parts.requester;return{record:e.saved(),erased:t.saved(),markers:this.markers}}merge(e){let t=Pd(e);if(t.group!==this.id)throw new RangeError("that is another group's saved\
 state");this.parts.requester.record.merge(t.record),this.parts.requester.erased.merge(t.erased),this.outbox.start(),this.markers=yr(this.markers,t.markers),this.rival=null;try{t.chain.records.length>
0&&this.parts.directory.learn(t.chain)}catch(i){if(i instanceof gr&&(this.rival=t),i instanceof gr||i instanceof Jn)return;throw i}let[{chain:r},{losses:s}]=[this,this.parts.requester],o=r?.tenures.findLast(
({record:i})=>r.hashes.indexOf(i)<t.chain.records.length);this.parts.cursors.merge(t,s.merge(r,t.losses)),r&&o&&!r.continues(o.record)?s.setAside(r,[...t.heads,...t.receipts]):this.parts.reader.merge(
t)}get chain(){return this.parts.directory.chain}get card(){return this.parts.directory.card}get evidence(){let{proof:e,rollback:t}=this.parts.requester.ledger;return this.parts.directory.evidence??e?.
evidence??t}async locate(e){return(e&&await this.reachTenureOf(e,r=>r.locate()))??this.parts.directory.locate()}async join(e,t={}){await this.reachTenureOf(e,o=>o.parts.reader.probe(t.signal??W()),!0),
await this.writer.endLateLeaves(e);let{user:r}=this.parts,s=e.invites.map(([o,i])=>{let a=new bt(i),c=a.sign(b.admission({group:this.id,stream:o,user:r.key.public})),l=o===this.id?{name:r.name,home:r.
home?.server??null}:{name:"",home:null};return this.parts.requester.signEntry(o,{kind:"Join",invite:a.public,proof:c,profile:l},0)});return this.follow(t,s)}resume(e={}){return this.follow(e,[])}get followed(){
return this.parts.reader.channels}followChannel(e){let{channels:t}=this.parts.reader;if(se(v,e),!ne(e))throw new q("Misplaced");if(!t.has(e)){if(t.size>=A.channels)throw new q("TooLarge");t.add(e),this.
parts.renew?.()}}unfollowChannel(e){this.parts.reader.channels.delete(e)&&(this.parts.cursors.leave(e),this.parts.renew?.())}markDeliveredRead(){let{cursors:e}=this.parts.cursors.saved(),t=e.map(([r,{
messages:s}])=>({stream:Co(r),next:s,time:0}));this.markers=yr(this.markers,t)}clearCursors(){this.parts.cursors.clear()}firstUnread(e){return Wl(this.markers,e,this.parts.requester.losses.numbering(e))}async snapshot(){
let e=await this.parts.reader.probe(W());return await this.parts.erasures.review(e),e}read(e,t){return this.parts.reader.read(e,t,W())}async*pages(e,t=0n,r=2n**53n){yield*this.parts.reader.pages(e,t,r,
W())}async*messages(e,t=0n,r=2n**53n){for await(let s of this.parts.reader.pages(e,t,r,W(),{ofMessages:!0})){let o=s.filter(({isSkippable:i})=>!i);o.length>0&&(yield o)}}async members(e,t){for(let r of t)
se(B,r);return this.parts.reader.members(ne(e)?this.id:e,t,W())}async*list(e,t){for await(let{rows:r,numbering:s}of this.parts.reader.list(e,t,W()))for(let[o,i]of r)yield[o,W0[t](i,s)]}async own(e,t){
let{value:r,hangUp:s}=await this.parts.requester.ask({kind:"Own",stream:e,from:t},rw,{signal:W()});return s(),r.answer.own}offers(){return this.parts.reader.offers(W())}lost(){return this.parts.requester.
fates.lost()}repeat(e){return this.repeats.repeat(e)}dismiss(e){this.repeats.dismiss(e)}announceKeys(e=!0){return ry(this.parts,this,e)}async laterKey(e){return(await this.parts.requester.presentKey({
signal:W(),limitMs:e})).later}sendText(e,t){return this.write(e,{kind:"Message",content_type:"text/plain",body:$n(t)})}async write(e,t){return this.writer.write(e,t)}sign(e,t){return this.writer.sign(
e,t)}submit(e){return this.writer.submit(e)}async reachTenureOf(e,t,r=!1){if(e.group!==this.id)throw new RangeError("the invite is for another group");let{user:s,directory:o}=this.parts,i;if(!o.follows(
e)){let a=new n(s,this.id,[...e.hints,...o.hints]);o.chain&&a.parts.directory.take(o.chain,o.card),a.parts.directory.want(e),i=await t(a),ji(this.parts,a.parts.directory.known,r)}return o.expect(0,e.hints),
i}async follow(e,t){let r=new If(this.parts,e),s=async o=>{let i=await r.open(o);return Kw(this.parts.requester.record,i.value.chain,o,i.value.answer),i};try{let o=t,i=await s(o);for(let l=0;l<Qi;l++){
let{refusals:f,statement:u}=i.value.answer,h=o.map((d,p)=>{let m=Wo(f[p]??null)?d.entry.annex.turn:Qa(Nt(u)[p]),{content:g,annex:w,deadline:y}=d.entry,k=f[p]==="WrongTurn"&&m===w.turn?y:0;return m===null?
d:this.parts.requester.signEntry(d.stream,g,m,void 0,k)});if(h.every((d,p)=>d===o[p]))break;o=h,i=await s(o)}let{streams:a,refusals:c}=i.value.answer;if(a.length===0&&(o[0]||!r.lost.hasUntold(i.value.
chain)))throw o[0]&&c[0]?On(o[0],c[0]):new q("NoAccess");return await ny(this.parts,i.value.answer),r.session(i)}catch(o){throw r.close(),o}}};async function jx(n,e){let t=new Kn(n,e.group,e.hints,e),r=()=>{let l=new Po(n,e.group);return l.expect(0,e.hints),l.want(e),l},s=async l=>{let[f,u,{server:h,addresses:d}]=[r(),performance.now(),l],p=await f.
askOnce(l);f.chain&&!t.chain?.rival(f.known)&&t.learn(f.known);let m=f.usable?.current??Es(p);return{server:h,addresses:d,isHome:l===n.home,elapsedMs:performance.now()-u,tenure:m}},o=r().searchLinks().
filter(({addresses:l})=>`${l}`!=`${n.home?.addresses}`),i=await Promise.all([...n.home?[n.home]:[],...o].map(s)),a=i.map(({tenure:l})=>l).filter(l=>l instanceof Error),c=a.length<i.length?await t.time().
catch(l=>l):Es(a);return{sources:i,chain:t.chain,authority:c}}var jS=4,qS=500,Bf=class{kind;limit;way;state="Due";at=0;heldAt=1/0;leaveAt=1/0;isHomeUnwell=!1;silentAt=1/0;isLost=!1;barred=new Set;hope=0;refusals=0;excusedUntil=0;began;earned=0;grace=0;constructor(e,t,r,s,o){
this.kind=t,this.limit=r,this.way=s,this.began=e.now,this.turn(e,s,o)}get deadline(){return this.state==="Open"?1/0:this.began+this.limit+this.earned}get pauseMax(){return Math.min(Jr,Math.floor(this.
limit/2))}turn(e,t,r=e.now){[this.way,this.state,this.at,this.hope,this.silentAt,this.isLost]=[t,"Due",r,r,1/0,!1];let s=i=>Math.floor(Math.min(Math.max(this.deadline-e.now,0),nl)*i/100);this.grace=t===
"Home"?Math.min(s(20),rl):0;let o=this.kind==="Gap"?0:this.grace;this.limit<1/0?this.heldAt=e.after([s(60),s(70)])-o:this.heldAt=t==="Home"?e.after(tl):1/0,[this.leaveAt,this.isHomeUnwell]=[1/0,!1]}giveGrace(e){
let t=Math.max(this.deadline-e.now-Hn(0),0);this.heldAt=1/0,this.leaveAt===1/0&&(this.leaveAt=e.now+(this.isHomeUnwell?0:Math.min(t,this.grace)))}hear(e,t){let r=this.limit<1/0?Math.min(Math.floor(t/jS),
this.limit-this.earned):0;this.leaveAt+=r,this.earned+r>=qS&&this.kind!=="Gap"&&this.heldAt>e&&this.heldAt<1/0&&([this.heldAt,this.grace]=[this.heldAt+this.grace,0]),(this.way==="Direct"||this.heldAt>
e)&&(this.heldAt+=r),[this.earned,this.silentAt]=[this.earned+r,1/0],this.isLost&&=this.way==="Home"}excuse(e){[this.excusedUntil,this.heldAt,this.leaveAt]=[e,Math.max(this.heldAt,e),Math.max(this.leaveAt,
e)]}fallSilent(e){this.silentAt===1/0&&(this.silentAt=e.after([0,this.way==="Home"?Bi.request:0]))}isDoubted(e){return e.hasCome(this.silentAt)||e.hasCome(this.heldAt)}isStuck(e){return this.way==="Di\
rect"&&(this.isLost||this.isDoubted(e))}};var KS=[6e5,66e4],pa={brief:1e3,free:3,most:1e4};function Nf(n,e,t){return{until:n.after(e),cause:t}}function cp(n,e){return e==="Home"?n?.cause==="Delay"?null:n:typeof n?.cause=="object"?{...n,cause:"\
Fault"}:n}var Hf=class{requests=new Map;isLocated=!1;detour=null;failures=0;streak={count:0,began:0};errand=null;search={source:0,rounds:0,due:0,hasHope:!1};probes={failed:0,silentDue:0,heldDue:0};vouched={
count:0,due:0};wantsCheck=!1;checkedAt=0;homeMayHelp=!1;isStuck=!1;crowded={count:0,due:0};hasSearched=!1;excusedSince=null;isConnected=!1;hasOutrunHome=!1;get all(){return[...this.requests.values()]}answered(e,t,r){
[t.way,t.state,t.at,t.isLost]=[r,"Open",e.now,!1],[t.heldAt,t.silentAt,t.leaveAt,this.failures]=[1/0,1/0,1/0,0],r==="Home"&&([this.probes,this.vouched.count]=[{failed:0,silentDue:0,heldDue:0},0]),[this.
hasSearched,this.excusedSince]=[!1,null],r==="Direct"&&(this.crowded={count:0,due:0}),this.hasOutrunHome&&=r!=="Home",this.all.some(({isLost:s})=>s)||this.restartSearch(e)}overloaded(e,t){this.excusedSince??=
e.now,(t.way==="Home"||this.hasSearched)&&e.now<this.excusedSince+nl&&t.excuse(e.now+nd)}fail(e,t,r,s){let{way:o,state:i,at:a,pauseMax:c}=r,l=e.now;if(typeof s=="object"){let u=o==="Home"&&e.now<r.excusedUntil;
l=e.afterBackoff(++r.refusals,c)+Math.min(s.Busy,(u?2:1)*Jr),u&&(r.excuse(l+Hn(0)),r.excusedUntil=0)}else if(s==="Crowded"&&o==="Direct"){let u=4e3<<Math.min(this.crowded.count,3);e.now>=this.crowded.
due&&(this.crowded={count:this.crowded.count+1,due:e.after([u,2*u])})}else s==="Declined"||s==="Lied"?r.barred.add(o):s==="Disowned"?r.barred.add("Home").add("Direct"):l=e.afterBackoff(++this.failures,
c);[r.state,r.at,r.silentAt]=["Due",l,1/0],typeof s=="object"||s==="Unavailable"||s==="Crowded"?r.hope=l:o==="Direct"&&(r.isLost=!0),o==="Home"&&s==="Unavailable"&&(r.heldAt<1/0&&(r.heldAt=Math.min(r.
heldAt,e.after(tl))),r.isHomeUnwell=!0,r.isLost||=this.probes.failed>0,this.hasOutrunHome&&(this.probes.heldDue=Math.min(this.probes.heldDue,this.probes.silentDue)));let f=s==="Behind"||s==="CutOff"||
s==="Declined"?Rs:null;if(s==="Lied"&&(f=KS),i==="Open"){this.requests.delete(t);let{count:u,began:h}=this.streak,d=u>0&&e.now<a+pa.brief;this.streak=d?{count:u+1,began:h}:{count:1,began:e.now},d&&u>=
pa.free&&e.now>h+pa.most&&(f??=Rs)}o==="Home"&&f&&(this.detour=Nf(e,f,s==="CutOff"?e:"Fault"))}relocate(e,t){for(let r of this.all)r.state!=="Open"&&(r.barred.delete("Direct"),r.way==="Direct"?r.turn(
e,"Direct"):r.isLost&&r.silentAt===1/0&&([r.state,r.at]=["Due",e.now]),r.isLost=!1);this.hasOutrunHome||=this.isLocated&&this.probes.failed>0,this.errand==="Search"&&(this.probes={failed:0,silentDue:0,
heldDue:0}),[this.isLocated,this.failures]=[t,0],[this.hasSearched,this.crowded]=[this.errand==="Search",{count:0,due:0}],this.restartSearch(e)}restartSearch(e){this.errand==="Search"&&this.cancel(e),
this.search={source:0,rounds:0,due:0,hasHope:!1}}probeAnswered(e){[this.probes.failed,this.probes.heldDue]=[0,e.now+rl];for(let t of this.all)t.way==="Home"&&e.hasCome(t.heldAt)&&t.giveGrace(e)}probeFailed(e){
let t=this.probes.failed+1;this.probes={failed:t,silentDue:e.afterBackoff(t),heldDue:e.after(td)};for(let r of this.all)r.isDoubted(e)&&(r.isLost=!0)}searched(e,t,r){let{search:s}=this;if(s.hasHope||=
t==="Waiting"||t==="Silent",s.source=r?0:s.source+1,!r)return;this.hasSearched=!0;let o=500<<Math.min(s.rounds++,5);s.due=this.isLocated?e.after([o,2*o]):e.afterBackoff(s.rounds);for(let i of this.all)
i.isLost&&=i.way==="Direct",i.kind==="Direct"&&!this.isLocated&&(i.kind="Plain")}doubts(e){let t=this.all.filter(({way:s})=>s==="Home"),r=s=>t.filter(o=>e.hasCome(o[s])).length>0;return{isSilent:r("si\
lentAt"),isHeld:r("heldAt")}}send(e,t,r){let s=this.all.reduce((a,{leaveAt:c})=>Math.min(a,c),1/0);e.hasCome(s)&&(this.detour??=Nf(e,Rs,"Delay"));let o=this.detour??r,i=t&&!o?"Home":"Direct";this.isStuck=
!1;for(let[a,c]of this.requests){if(e.hasCome(c.deadline)?this.end(e,a,"Fail"):c.state==="Open"&&c.way!==i&&this.end(e,a,"Reopen"),c.state==="Open"||!this.requests.has(a))continue;c.kind==="Direct"&&this.
isLocated&&c.isStuck(e)&&(c.kind="Plain");let l=c.kind==="Direct"||c.barred.has("Home")?"Direct":i;if(l!==c.way&&c.turn(e,l),c.state==="Due"){let f=l==="Direct"&&e.now<this.crowded.due,u=f?Math.max(c.
at,this.crowded.due):c.at;f&&this.hasSearched&&c.excuse(u+nd);let h=c.kind==="Reopen"?Bi.tail:Bi.request,d=typeof o?.cause=="object"?o.cause.now+sd(h,o.cause.random):0,p=l==="Direct"&&(!this.isLocated||
c.barred.has(l)),m=e.hasCome(d);c.hope=Math.max(c.hope,d),c.isLost||=p&&m,!p&&m&&e.hasCome(u)&&(c.state="Sent",this.isConnected||=l==="Direct",e.decide({type:"Send",request:a,way:l}))}c.isStuck(e)&&(this.
isStuck=!0)}}runErrands(e){let{isSilent:t,isHeld:r}=this.doubts(e),{probes:s,search:o}=this,i=!this.errand&&(t&&e.hasCome(s.silentDue)||r&&e.hasCome(s.heldDue));i&&!this.isLocated&&this.probeFailed(e);
let a=this.isStuck||this.all.some(({isLost:c})=>c);this.errand&&!(this.errand==="Search"?a:t||r)&&this.cancel(e),a||(o.source=0),!this.errand&&a&&e.hasCome(o.due)?(o.source===0&&([o.hasHope,this.wantsCheck]=
[!1,!0]),this.errand="Search",e.decide({type:"Search",source:o.source,limit:Hn(o.rounds)})):i&&this.isLocated&&(r&&(s.heldDue=e.after(td)),[this.errand,this.isConnected]=["Probe",!0],e.decide({type:"P\
robe",limit:Hn(s.failed)}))}giveUp(e,t,r){if(!(this.errand||this.search.hasHope))for(let[s,{way:o,isLost:i,state:a,barred:c,hope:l}]of this.requests)o!=="Direct"||!i||a==="Sent"||r&&!c.has("Home")||(c.
has("Direct")||e.hasCome(l+t))&&this.end(e,s,"Fail")}hangUp(e){!this.isConnected||this.errand==="Probe"||this.all.some(({way:t})=>t==="Direct")||(this.isConnected=!1,e.decide({type:"Close",way:"Direct"}))}end(e,t,r){
this.requests.delete(t),e.decide({type:r,request:t})}cancel(e){this.errand=null,e.decide({type:"Cancel"})}};var $S=1e3,Pf=class{hasHome;outageLimit;routes=new Map;away=null;checking=null;checkDue={wanted:0,regular:0};constructor(e,t){this.hasHome=e,this.outageLimit=t}handle(e,t,r,s){let o=new el(e,t,r),i=![
...this.routes.values()].some(c=>this.isAway(c));(s.type==="Begin"||s.type==="Moved")&&!this.routes.has(r)&&(this.routes=new Map([...this.routes.set(r,new Hf)].sort(([c],[l])=>c-l)));let a=this.routes.
get(r);return a&&this.take(o,a,s),i&&this.putOffCheck(o),o.wake=1/0,this.settle(o),o}deadlineOf(e,t){return this.routes.get(e)?.requests.get(t)?.deadline??0}isAtHome(e){return this.hasHome&&!this.away&&
!this.routes.get(e)?.detour}isAway(e){return(this.away??e.detour)!==null}begin(e,t,{request:r,kind:s,limit:o}){let i=f=>f&&s!=="Reopen"&&e.now>=f.until;i(this.away)&&[...this.routes.values()].every(f=>f.
requests.size===0)&&(this.away=null),i(t.detour)&&t.requests.size===0&&(t.detour=null);let a=t.streak.count-pa.free,c=s==="Reopen"&&a>0?e.afterBackoff(a):e.now,l=this.hasHome&&!this.isAway(t)&&s!=="Di\
rect"?"Home":"Direct";t.requests.set(r,new Bf(e,s,o??1/0,l,c)),t.wantsCheck||=s!=="Reopen"}called(e,t,{request:r,way:s,news:o}){let i=t.requests.get(r);if(o==="Answered")i&&t.answered(e,i,s),[t.detour,
this.away]=[cp(t.detour,s),cp(this.away,s)];else{if(i?.way!==s||i.state==="Due")return;o==="Silent"?i.fallSilent(e):o==="Overloaded"?(s==="Direct"&&this.hasHome&&i.kind==="Direct"&&(i.kind="Plain"),t.
overloaded(e,i)):"Heard"in o?i.hear(e.now,o.Heard):(t.fail(e,r,i,o.Failed),s==="Home"&&(o.Failed==="Unreachable"||o.Failed==="Crowded")&&this.leave(e,e))}}take(e,t,r){r.type==="Begin"?this.begin(e,t,r):
r.type==="Call"?this.called(e,t,r):r.type==="End"?t.requests.delete(r.request):r.type==="Moved"?t.relocate(e,r.is_located):r.type==="Hinted"?t.restartSearch(e):r.type==="Mended"?t.detour=null:r.type===
"Checked"&&this.checking===e.group?this.checked(e,t,r.outcome):r.type==="Challenged"&&t.isLocated&&e.now>=t.vouched.due?(t.vouched.due=e.now+(1e3<<Math.min(t.vouched.count++,6)),e.decide({type:"Vouch"})):
r.type==="Probed"&&t.errand==="Probe"?(t.errand=null,r.outcome!=="Answered"?t.probeFailed(e):t.doubts(e).isSilent?this.leave(e,"Delay"):t.probeAnswered(e)):r.type==="Searched"&&t.errand==="Search"?(t.
errand=null,t.searched(e,r.outcome,r.is_last)):r.type==="Forget"&&(t.requests.clear(),t.runErrands(e),this.hasHome&&t.hangUp(e),this.routes.delete(e.group),this.checking===e.group&&(this.checking=null))}checked(e,t,r){
this.checking=null,this.putOffCheck(e),t.homeMayHelp=r==="Waiting"||r==="Silent";let s=o=>o&&!t.isStuck&&e.now<o.until?o:null;r==="Answered"?([this.away,t.detour]=[s(this.away),s(t.detour)],this.checkDue.
regular=Math.min(this.checkDue.regular,(this.away??t.detour)?.until??1/0)):r==="Waiting"?this.away=t.isStuck?null:this.away:this.away&&e.decide({type:"Close",way:"Home"})}putOffCheck(e){this.checkDue=
{wanted:e.now+$S,regular:e.after(Rs)}}leave(e,t){this.away=Nf(e,Rs,t),e.decide({type:"Close",way:"Home"})}settle(e){for(let[t,r]of this.routes){e.group=t,r.send(e,this.hasHome,this.away),r.runErrands(
e);let s=this.isAway(r);r.wantsCheck&&=s,r.giveUp(e,this.outageLimit,r.wantsCheck||this.checking===t||s&&r.homeMayHelp),this.hasHome&&!s&&r.hangUp(e)}this.checking===null&&this.check(e)}check(e){let[t]=[
...this.routes].filter(([,o])=>this.isAway(o)&&(o.wantsCheck||o.requests.size>0)).sort(([,o],[,i])=>Number(i.wantsCheck)-Number(o.wantsCheck)||o.checkedAt-i.checkedAt);if(!t)return;let[r,s]=t;e.hasCome(
s.wantsCheck?this.checkDue.wanted:this.checkDue.regular)&&([s.wantsCheck,s.checkedAt,this.checking,e.group]=[!1,e.now,r,r],e.decide({type:"Check",limit:Hn(s.search.rounds)}))}};var Uf=class{home;router;groups=new Map;held=new Map;dropped=new FinalizationRegistry(e=>{this.groups.delete(e),this.tell(e,{type:"Forget"})});lastId=0;events=[];timer;constructor(e,t){this.home=e,this.
router=new Pf(e!==null,t)}add(e){return this.groups.set(++this.lastId,new WeakRef(e)),this.dropped.register(e,this.lastId),this.lastId}hold(e){return this.held.set(++this.lastId,e),this.lastId}release(e){
this.held.delete(e)}timeLeftMs(e,t){return this.router.deadlineOf(e,t)-Math.floor(performance.now())}isAtHome(e){return this.router.isAtHome(e)}tellAll(e){for(let t of this.groups.keys())this.tell(t,e)}tell(e,t){
if(!(this.events.push([e,t])>1))for(let r=this.events[0];r;this.events.shift(),r=this.events[0]){let s=Math.floor(performance.now()),{decisions:o,wake:i}=this.router.handle(s,Math.floor(Math.random()*
65536),...r);clearTimeout(this.timer),i<1/0&&(this.timer=setTimeout(()=>this.tell(0,{type:"Tick"}),Math.min(i-s,od))),o.sort(([,a],[,c])=>+(a.type==="Close")-+(c.type==="Close"));for(let[a,c]of o)c.type===
"Close"&&c.way==="Home"?this.home?.disconnect():this.groups.get(a)?.deref()?.act(c)}}};function qx({key:n},e,t){se(ms,t);let r=kh(rn(16),t);return n.first.signed(b.charter,{version:ed,owner:n.public,server:e,salt:r})}async function Kx({links:n,timeLimitMs:e},t,r){let s=n.to(t.server,[t]),
{value:o}=await dt(s,{kind:"Found",value:r},"Chain",e),[i]=o.records;return x(i?.kind==="Genesis","Shape"),x(b.charter(i.charter.value)===b.charter(r.value),"OtherRequest"),{id:b.record(i),part:o}}var WS=6e4,GS=1e3,Df=class{group;board;problem=null;streams=new Map;copy;channels={rows:new Map};loss=0;round=new AbortController;counting=Promise.resolve();wake=()=>{};acted=e=>{this.wake(),this.followAlike(),
e&&this.recount([e])};constructor(e,t){this.group=e,this.board=t,this.copy=e.aside().copy(),this.followAlike()}followAlike(){for(let e of this.copy.followed)this.group.followed.has(e)||this.copy.unfollowChannel(
e);for(let e of this.group.followed)this.copy.followChannel(e)}async nameChannels(){let e=this.streams.get(this.group.id)?.state.tip.roots.channels;e===this.channels.root||![...this.streams.keys()].some(
ne)||(this.channels={root:e,rows:await Ei(this.copy)},await this.recount())}async run(){let{board:e,copy:t,group:r}=this;r.onActed.add(this.acted);for(let s=1;!e.signal.aborted;s++){this.round=new AbortController,
t.clearCursors();let o=new Promise(l=>{this.wake=l}),i=AbortSignal.any([e.signal,this.round.signal]),a=await this.follow(i).catch(l=>this.round.abort(l));this.problem=this.round.signal.reason??null,this.
round.signal.aborted||this.drop([...this.streams.keys()]);let c=AbortSignal.any([e.signal]);await(a===!1?An(o,WS,c).catch(()=>{}):sl(s,c))}r.onActed.delete(this.acted)}async follow(e){let t=await this.
copy.resume({mode:"Heads",screen:0,signal:e}).catch(r=>{if(!(r instanceof q&&r.refusal==="NoAccess"))throw r});t||await this.passLossOn(!1);for await(let r of t??[]){if(r.kind==="Reconnecting"&&(this.
problem=r.cause),r.kind==="StreamRemoved"&&this.drop([r.stream]),r.kind==="Snapshot"){await this.passLossOn(r.snapshot.streams.length>0);let o=new Map(r.snapshot.streams.map(i=>[i.state.head.stream,i]));
this.drop([...this.streams.keys()].filter(i=>!o.has(i)));for(let[i,a]of o)this.streams.set(i,{base:void 0,elsewhere:{own:[],end:0n},...this.streams.get(i),view:a,state:a.state});this.problem=null,await this.
nameChannels(),await this.recount()}let s=r.kind==="Commits"&&this.streams.get(r.stream);s&&(s.state=r.state,await this.nameChannels(),await this.recount([r.stream]))}return t!==void 0}async passLossOn(e){
let[{group:t},r]=[this,this.copy.chain?.current.loss??0];r!==this.loss&&(this.loss=r,await t.aside().meetLoss(this.copy).catch(()=>{}),e||this.board.tell({group:t.id,stream:t.id,name:"",count:null,loss:r}))}recount(e=[
...this.streams.keys()]){let{round:t}=this,r=async()=>{for(let s of e)await this.count(s)};return this.counting=this.counting.then(r).catch(s=>t.abort(s)),this.counting}async count(e){let[{group:t,board:r},
s]=[this,this.streams.get(e)];if(!s||r.signal.aborted)return;let[{numbering:o,storedMember:i},{tip:a,settings:c}]=[s.view,s.state],l=ne(e)?nt(i.floor-1n,0n):i.joined,f=zw(e,o),u=r.held().filter(R=>f.includes(
R.stream)&&R.next>Xi(t.markers,R.stream));u.length>0&&(t.markers=yr(t.markers,u));let[h,d]=[Wl(t.markers,e,o),Xi(t.markers,Kl(e))],{start:p,end:m}=Xw(o,h,l,a.tree.size),g=Is(a.messages),y=(p>=m?g:s.base?.[0]===
p?s.base[1]:null)??await this.messagesBefore(e,p)??g;s.base=p<=m?[p,y]:void 0,await this.findOwn(s,p,qe(d,m));let k=[...t.aside().fates.messagesIn(e,p,m),...s.elsewhere.own],S=Jw(g-y,[...new Set(k.map(
R=>R.position))],{start:p,end:m},o),I=k.filter(R=>o.has(R.position)).sort((R,$)=>Number(R.position-$.position)).at(-1);if(I&&(S===0||I.position>=d)){let{position:R,time:$}=I,P=S===0?$l(e,o,R,$):[{stream:Kl(
e),next:R+1n,time:$}];t.markers=yr(t.markers,P),r.marked()}let{name:T}=this.channels.rows.get(e)??c;this.streams.has(e)&&r.tell({group:t.id,stream:e,name:T,count:S,loss:this.loss})}async findOwn(e,t,r){
let[s,o]=[nt(t,e.elsewhere.end),e.elsewhere.own.filter(i=>i.position>=t)];if(s<r){let i={kind:"MessagesBefore",start:s,end:r,count:GS};for(let{position:a,header:c,entry:l}of(await this.copy.read(e.state.
head.stream,i)).page)l?.author===this.board.user&&c.class==="Message"&&o.push({position:a,time:c.time})}e.elsewhere={own:o,end:nt(e.elsewhere.end,r)}}async messagesBefore(e,t){let r=(await this.copy.read(
e,{kind:"From",start:t,count:1})).page[0]?.header;return r&&Yw(r)}drop(e){for(let t of e){let r=this.streams.has(t)?(this.channels.rows.get(t)??this.streams.get(t)?.state.settings)?.name:void 0;this.streams.
delete(t),r!==void 0&&this.board.tell({group:this.group.id,stream:t,name:r,count:null,loss:this.loss})}}};var VS=15e3,zS=4,Ff=class{user;groups;closed=new AbortController;counters;counts=new Map;untold=new Map;wake=()=>{};held={version:0n,tag:0n,markers:[]};marks={made:1,synced:0};syncing=Promise.resolve();constructor(e,t){
this.user=e,this.groups=t;let r=()=>this.marks.made++,s={signal:this.closed.signal,user:e.key.public,held:()=>this.held.markers,marked:r,tell:this.tell.bind(this)};this.counters=new Map(t.map(o=>[o.id,
new Df(o,s)])),this.keepInSync();for(let o of this.counters.values())o.run()}async*[Symbol.asyncIterator](){try{for(;!this.closed.signal.aborted;){let[e]=this.untold.values();e&&this.untold.delete(e.stream)?
yield e:await new Promise(t=>{this.wake=t})}}finally{this.close()}}markRead(e,t){let r=this.counters.get(e);if(!r)throw new RangeError("that group is not in this inbox");let s=r.group.aside().losses.numbering(
t.stream),o=$l(t.stream,s,t.position,t.header.time);r.group.markers=yr(r.group.markers,o),this.marks.made++,r.recount([t.stream])}sync(){let e=this.syncing.then(async()=>{let{made:t,synced:r}=this.marks;
for(let s of t>r?this.groups:[])await s.aside().persist();for(let s=1;!await this.exchange();s++)if(s===zS)return;this.marks.synced=t});return this.syncing=e.catch(()=>{}),e}problem(e){return this.counters.
get(e)?.problem??null}close(){this.closed.abort();for(let e of this.counters.values())e.wake();this.wake()}async keepInSync(){for(let{signal:e}=this.closed;!e.aborted;await Lt(VS,e).catch(()=>{}))(this.
marks.made>this.marks.synced||[...this.counts.values()].some(({count:r})=>r))&&await this.sync().catch(()=>{})}async exchange(){let{key:e,home:t,timeLimitMs:r}=this.user,[s,o]=[e.vault([]),this.groups.
flatMap(({markers:h})=>h)];if(!t||!s)return!0;let[{version:i,tag:a},c]=[this.held,Ph(this.held.markers,o)],l=c?{version:i+1n,bytes:e.sealMarkers(c)}:{version:a,bytes:new Uint8Array},f=e.signed(b.deposit,
{home:t.server,vault:{...s,notes:[],markers:l}}),{value:u}=await dt(t,{kind:"Deposit",value:f},"Markers",r);if(u.version===0n&&a!==0n||u.bytes.length>0){let h=u.bytes.length<8?0n:Te(j,u.bytes.slice(-8));
this.held={version:u.version,tag:h,markers:e.openMarkers(u.bytes)},await Promise.all([...this.counters.values()].map(d=>d.recount()))}return!Ph(this.held.markers,o)}tell(e){let t=this.counts.get(e.stream);
t?.count===e.count&&t.name===e.name&&t.loss===e.loss||(e.count===null?this.counts.delete(e.stream):this.counts.set(e.stream,e),this.untold.set(e.stream,e),this.wake())}};var XS=64,YS=1024,JS=1577836800;function lp(){return Math.min(Math.max(Math.floor(Date.now()/1e3)-JS,0),2**31)}async function $x({timeLimitMs:n},e,t){let r=Math.max(t,lp())+YS,s={highest:t,answering:[],
silent:new Map};return await ma(e,async o=>{try{let i=await o.laterKey(n)??0;i<=r&&(s.highest=Math.max(s.highest,i)),s.answering.push(o)}catch(i){i instanceof vt?s.answering.push(o):i instanceof Ht&&i.
block.what==="DeletedGroup"||s.silent.set(o.id,i)}}),s}async function ma(n,e){let[t,r]=[new Array(n.length),n.entries()],s=async()=>{for(let[o,i]of r)t[o]=await e(i)};return await Promise.all(Array.from(
{length:XS},s)),t}function ya(n,e){return n instanceof ke&&n.failure===e}function xa({key:n},e,t){let[r,s]=[(e.residence?.serial??0n)+1n,BigInt(Date.now())];return n.residence(r>s?r:s,t)}async function ga(n,e,t){await wa(
n,e,t).catch(r=>{if(!(it(r,"Full")||r instanceof Ht||ya(r,"PartialList")))throw r})}async function jf(n,e){let[{home:t,key:r},s]=[n,[...n.formerHomes.map(qf),...e]];t&&await wa(n,t,{notes:s}).catch(async o=>{
if(!ya(o,"Outdated")||!r.phrase)throw o;let i=await qn(n,r.phrase);if(i.moveFrom(t.server)?.home!==null)throw o;await wa(n,t,{notes:s,residence:xa(n,i,Ln(n))})})}async function wa(n,e,{notes:t=[],residence:r,
gap:s}){let o=n.mayLackGroups&&!r?"Unfollowed":n.isFirstHome?null:"Unknown";if(!await Gx(n,e,{notes:t,gap:s??(o&&{kind:o})},a=>({kind:"Deposit",value:n.key.signed(b.deposit,{home:e.server,vault:{...a,
residence:r??null}})})))throw new ke("PartialList")}async function Wx(n,e,t,r,s){await Gx(n,t,s,o=>({kind:"Relist",value:e.recovery().signed(b.relisting,{home:t.server,over:b.vaultList(r),vault:o})}))}
async function Gx(n,e,t,r){let s=n.key.vault(t.notes??[]);if(!s)return!0;let o=s.notes.length<=A.vaultNotes,i=o||t.gap?.kind==="Unfollowed"?t.gap??null:{kind:"Unlisted"},a={...s,notes:s.notes.slice(0,
A.vaultNotes),gap:i};return await dt(e,r(a),"Done",n.timeLimitMs).catch(c=>{throw it(c,"NotAllowed")?new ke("Outdated"):c}),o}async function Vx(n){let[{key:e,home:t},r]=[n,new Map];if(!e.phrase)throw new ke(
"NeedsPhrase");let s=await qn(n,e.phrase);if((s.latest?.keys.number??0)>e.keys.number)throw new ke("Outdated");let o=xa(n,s,Ln(n)),i=async({notes:c,gap:l})=>{let f=fp(c.filter(({kind:u})=>u==="Group"));
t&&await ga(n,t,{notes:f,residence:o,gap:n.mayLackGroups?{kind:"Unfollowed"}:l})},a=async({link:c,held:l,error:f})=>{try{if(!l&&!ya(f,"NoAccount"))throw f;await ga(n,c,{residence:o})}catch(u){it(u,"No\
tRegistered")||r.set(c.server,u)}};return await i(s),await Promise.all(s.homes.slice(t?1:0).map(a)),r.size===0&&await i(await qn(n,e.phrase)),r}async function zx(n,e){let{key:t,home:r,timeLimitMs:s}=n;
if(!r)throw new RangeError("the client has no home");let o=t.phrase&&await qn(n,t.phrase),i=o?.at(r.server);o&&i?.held&&!oa(i)&&await ga(n,r,{residence:xa(n,o,null)});for(let a of t.phrase?[t.phrase.recovery(),
t.first]:[t.first]){let c=l=>a.signed(b.unregistration,{user:t.public,home:r.server,handle:e,place:l});try{return await Gl(r,l=>({kind:"Unregister",value:c(l)}),s)}catch(l){if(!it(l,"NotAllowed"))throw l}}
throw new ke(t.phrase?"Outdated":"NeedsPhrase")}function Xx(n){return se(Ce,n).length<=A.noteBytes/2}function qf(n){return n.addresses.length<=1||Xx(n)?{kind:"Home",value:n}:qf({...n,addresses:n.addresses.
slice(0,-1)})}function ba({id:n,card:e}){let t=(e?[e.value.hint]:[]).filter(Xx);return{kind:"Group",id:n,hints:t}}function Vo(n,e,t){let r=new Map;for(let s of t)s.kind==="Group"&&r.set(s.id,[...s.hints,
...r.get(s.id)??[]]);for(let{id:s}of e)r.delete(s);return[...e.map(s=>Kn.restore(n,s.save())),...[...r].map(([s,o])=>new Kn(n,s,o))]}function fp(n){let e=new Map;for(let t of n)t.kind==="Group"&&(t.hints.
length>0||!e.has(t.id))&&e.set(t.id,t);return[...n.filter(({kind:t})=>t==="Handle").slice(0,1),...e.values()]}async function Yx(n){let{key:e,home:t}=n;if(!e.phrase)throw new ke("NeedsPhrase");let r=await qn(n,e.phrase);if(!t||!ya(r.at(t.server)?.error,"NoAccount"))return r;let{phrase:s}=e;return wa(n,t,{}).then(
()=>qn(n,s),()=>r)}function up(n,e){let t=e.moveFrom(n.home?.server)?.home??null;if(t&&!e.at(t.server)?.link.addresses.length)throw new ke("Moved");return t}async function Jx(n,e,t,r){let s=Vo(n,t,e.notes),
o=Math.max(e.latest?.keys.number??0,n.key.keys.number),{highest:i,answering:a,silent:c}=await $x(n,s,o),l=n.key.replacement(Math.max(i,e.gap?lp():0)),f=n.home?l.atHome(Ln(n)):l,{isTaken:u,refusals:h,unreached:d}=await ZS(
{...n,key:f},e,a),p=[...h,...e.homes.flatMap(({error:w})=>w??[]),...c.values()];if(!u)throw p[0]??new ke("NobodyToTell");let m=!r&&e.moveFrom(n.home?.server)!==null,g=QS(n,e,r)??d??(m?new ke("PartialL\
ist"):null);return{keyring:f,groups:s,notes:e.notes,isAllListed:r,doubt:g,silent:c}}async function ZS(n,e,t){let r=[],s=h=>h.then(()=>!0,d=>{r.push(d)}),o=xa(n,e,Ln(n)),i=({link:h,held:d})=>d&&s(ga(n,
h,{residence:o})),a=e.at(n.home?.server),c=a&&await i(a),l=[c,...await Promise.all(e.homes.filter(h=>h!==a).map(i))],[f]=r,u=async h=>{if(await h.laterKey(n.timeLimitMs)!==null)throw new q("WrongKey")};
return c||l.push(...await ma(Vo(n,t,[]),h=>s(u(h)))),{isTaken:l.includes(!0),refusals:r,unreached:f}}function QS({key:n,home:e,mayLackGroups:t},{homes:r,hasMore:s,gap:o},i){let a=r.find(({link:l,held:f})=>!f&&
(!i||l.server===e?.server)),c=s||o?.kind==="Unfollowed"||o&&!n.isBound||!e&&t;return a?.error??(c&&!i?new ke("PartialList"):null)}async function Zx(n,e,t){let[r,s,{phrase:o}]=[new Set(e.map(({id:f})=>f)),
new Map,n.key],i=f=>f.announceKeys(t!==null).catch(u=>s.set(f.id,u)),a=async()=>{if(!t||!o)return jf(n,e.map(ba)).then(()=>null);let f=await qn(n,o),u=Vo(n,[],f.notes).filter(({id:p})=>!r.has(p)),h=eE(
n,o,f,e,t.isAllListed).catch(p=>p),[d]=await Promise.all([h,ma(u,i)]);return t.doubt??d},[c]=await Promise.all([a().catch(f=>f),ma(e,i)]),l=[...t?.silent??[]].find(([f])=>!s.has(f));return{home:c??l?.[1]??
null,groups:s}}async function eE(n,e,t,r,s){let o=t.at(n.home?.server);if(!o)return;if(!o.held)throw o.error;let i=({link:l,hint:f})=>!s||l.addresses.length===0&&f.addresses.length>0,c=[...t.homes.filter(
l=>l!==o&&l.held?.keyring.keys.number!==n.key.keys.number).filter(i).map(({hint:l})=>qf(l)),...fp([...t.notes,...r.map(ba)])];await Wx(n,e,o.link,o.held.vault,{notes:c,gap:s?null:t.gap})}var zo=class n{options;user;unfounded=new Map;replacing=null;constructor(e){this.options=e;let{key:t,transport:r,home:s,formerHomes:o=[],mayLackGroups:i=!1,isFirstHome:a=!1,name:c="",timeLimitMs:l=2e4,
spotCheckAfterMs:f=6e4,vouches:u=!0,protectsOwnership:h=!0,asksBeforeRepeating:d=!0}=e;if(!ot(c,A.labelBytes))throw new RangeError(`a name has at most ${A.labelBytes} bytes`);if(!(f>0))throw new RangeError(
"spotCheckAfterMs must be more than 0");let p=s?new Ni(r,s.server,r.addresses(s)):null,[m,g]=[new cl(r,p!==null),new Uf(p,l)],w=s?.addresses&&{server:s.server,addresses:s.addresses},y=w&&fn(w)?w:null;
this.user={key:t instanceof Jt?t:Jt.import(t.exportSeed()),name:c,home:p,homeHint:y,formerHomes:o.filter(({server:k})=>k!==s?.server),mayLackGroups:i,isFirstHome:a,links:m,cards:new Map,dispatcher:g,timeLimitMs:l,
spotCheckAfterMs:f,vouches:u,protectsOwnership:h,asksBeforeRepeating:d}}async register(e,t){let{key:r,home:s,dispatcher:o,timeLimitMs:i}=this.user;if(!s)throw new RangeError("the client has no home");
let a={user:r.public,home:s.server,handle:e,certificate:r.credential};await Gl(s,l=>{let f=r.signed(b.registration,{...a,place:l});return t?{kind:"RegisterWithToken",registration:f,token:t}:{kind:"Reg\
ister",value:f}},i),o.tellAll({type:"Mended"})}unregister(e){return zx(this.user,e)}get keyring(){return this.user.key}get home(){return this.options.home}withKeys(e){return new n({...this.options,key:e})}static async recover(e,t){
let{user:r}=new n({...t,key:e.recovery()}),s=await qn(r,e),o=s.moveFrom(t.home?.server)!==null,i=o?up(r,s)??void 0:t.home,a=s.at(i?.server);if(i&&!a?.held)throw a?.error;if(o&&!i&&s.notes.length===0)throw new ke(
"NoAccount");let c=s.latest??Jt.restore(e,null),l=o?c.atHome(s.residence?.home??null):i?c.atHome(Ln(r)):c,f=s.homes.filter(d=>d!==a&&!(i&&oa(d))).map(({hint:d})=>d),u=new n({...t,key:l,home:i,formerHomes:f,
mayLackGroups:t.mayLackGroups||!i}),h=!i||s.hasMore||s.gap?new ke("PartialList"):null;return{...u.withGroups([],s.notes),gap:s.homes.find(({held:d})=>!d)?.error??h}}deposit(e,t){return jf(this.user,[{
kind:"Handle",value:e},...t.map(ba)])}async tellFormerHomes(){let{key:e,formerHomes:t}=this.user;return!e.certificate||t.length===0?new Map:Vx(this.user).catch(r=>new Map(t.map(({server:s})=>[s,r])))}replacement(e){
return this.nextClient(e,!1)}replacementOfAll(e){return this.nextClient(e,!0)}async nextClient(e,t){let r=await Yx(this.user),s=up(this.user,r),{user:o,options:i}=s?new n({...this.options,home:s}):this,
{keyring:a,groups:c,notes:l,...f}=await Jx(o,r,e,t),u=new n({...i,key:a}).withGroups(c,l);u.client.replacing=f;for(let[h,d]of u.groups.entries())e[h]?.handOn(d);return u}announceKeys(e){return Zx(this.
user,e,this.replacing)}withGroups(e,t){let r=t.find(s=>s.kind==="Handle")?.value??null;return{client:this,groups:Vo(this.user,e,t),handle:r,gap:null}}async found(e,t,r="SinceJoin"){if(!ot(t,A.streamNameBytes))
throw new RangeError(`a name has at most ${A.streamNameBytes} bytes`);let s=`${e.server} ${r} ${t}`,o=this.unfounded.get(s)??this.charterFor(e.server,r);this.unfounded.delete(s);try{let i=await this.chartered(
e,o);return await i.create(t),i}catch(i){throw this.unfounded.set(s,o),i}}charterFor(e,t="SinceJoin"){return qx(this.user,e,t)}async chartered(e,t){let{addresses:r}=e;this.keyring.homeProof(Ln(this.user),
ue);let{id:s,part:o}=await Kx(this.user,e,t),i=this.group(s,r?[{server:e.server,addresses:r}]:[]);return i.learn(o),i}async join(e,t){let r=Yr(e),s=this.invited(r);return{group:s,session:await s.join(
r,t)}}async diagnose(e){return jx(this.user,Yr(e))}invited(e){return new Kn(this.user,e.group,e.hints,e)}group(e,t=[]){return new Kn(this.user,e,t)}async open(e,t){let r=await e.read(),s=r===null?await t():
this.restore(r);return s.keepIn(e),r===null&&await s.persist(),s}inbox(e){return new Ff(this.user,e)}restore(e){return Kn.restore(this.user,e)}};var va=class{addresses({web:e}){return e&&tE(e)?[e.replace(/\/+$/,"")]:[]}async*call({address:e,body:t,signal:r}){let s={method:"POST",body:t,signal:r,redirect:"error",credentials:"same-origin",referrerPolicy:"\
no-referrer"},o=await fetch(e+Ag,s);if(o.status!==200||!o.body)throw new Error(`HTTP status ${o.status}`);let i=o.headers.get("content-type");if(i&&!i.startsWith("application/octet-stream"))throw new Error(
`an answer of the type ${i}`);let a=o.body.getReader();for(let c=await a.read();!c.done;c=await a.read())yield c.value}};function tE(n){if(!URL.canParse(n))return!1;let{protocol:e,hostname:t}=new URL(
n);return e==="https:"||e==="http:"&&/^(localhost|127(\.\d+){3}|\[::1\])$/.test(t)}function N(n,e,...t){let r=document.createElement(n);return e&&(r.className=e),r.append(...t),r}function Xe(n,e,...t){let r=N("button",n,...t);return r.type="button",r.addEventListener("click",e),r}function Qx(){
let n=e=>{e.detail<=1||(e.preventDefault(),e.stopPropagation())};addEventListener("click",n,{capture:!0})}function ee(n){let e=document.getElementById(n);if(!e)throw new Error(`the page has no #${n}`);
return e}function pe(n){return N("bdi","",Tn(n))}function Tn(n){return n.replace(/\p{Bidi_Control}/gu,"")}function Kf(n){return/[^\s\p{Cc}\p{M}\p{Default_Ignorable_Code_Point}\u2800]/u.exec(n)?.[0]}function as(n){
return n.required=!0,n.addEventListener("input",()=>n.setCustomValidity(Kf(n.value)?"":"Type a name that can be seen.")),n}function hp(n){return Kf(n)?.toUpperCase()??""}function $f(n,e){let t=N("span",
"avatar",hp(e));return t.style.setProperty("--hue",String(Number.parseInt(n.slice(0,4),16)%360)),t.dataset.key=n,t.ariaHidden="true",t}function Wf(n,e){let t=n.querySelector(".unread")??n.appendChild(
N("span","unread"));t.textContent=e>999?"999+":`${e}`,e===0&&t.remove()}function cs(...n){let e=Object.assign(Xe("close",()=>t.remove()),{ariaLabel:"Close"}),t=N("p","banner",N("span","",...n),e);return t}
function Ir(n){let e=N("code","",n.slice(0,8));return e.title=n,e}function rt(n,e){return`${n.toLocaleString("en")} ${e}${Number(n)===1?"":"s"}`}function Gf(){let{port1:n,port2:e}=new MessageChannel;return new Promise(
t=>{n.onmessage=t,e.postMessage(null)}).finally(()=>n.close())}var eb={invite:"Group id",chain:"Authority chain",snapshot:"Snapshot",history:"History",tail:"Live tail"},Vf=class{lines=new Map;serverNames=new Map;constructor(){for(let e of Object.keys(eb))this.lines.
set(e,Object.assign(N("li",""),{id:`check-${e}`})),this.set(e,"waiting");ee("checks").replaceChildren(...this.lines.values())}set(e,t,...r){let s=this.lines.get(e);s?.setAttribute("class",t),e==="tail"&&
(ee("details").className=`pill mark ${t}`),s?.replaceChildren(N("strong","",eb[e],N("span","unseen",`: ${t}. `)),N("small","",...r))}failRunning(){for(let[e,t]of this.lines)t.className==="running"&&this.
set(e,"failed")}server(e){let t=this.serverNames.get(e),r=N("span","who",...t?[pe(t)," "]:[],Ir(e));return r.dataset.server=e,r}showChain(e,{card:t}){if(t){let{server:s}=t.value.hint;this.serverNames.
set(s,t.value.name);for(let o of document.querySelectorAll(`[data-server="${s}"]`))o.replaceWith(this.server(s))}this.set("chain","passed",`${rt(e.records.length,"signed record")} from that id`);let r=e.
tenures.map(({number:s,server:o})=>{let i=e.tenures[s+1]?.copied===null?"sealed":"ended by a loss",a=s===e.current.number;return N("li",a?"current":"",this.server(o),N("small","",`Tenure ${s}, ${a?"go\
verns now":i}`))});ee("tenures").replaceChildren(...r)}showSnapshot({statement:e,streams:t}){this.set("snapshot","passed",`${rt(t.length,"stream")}, signed by tenure ${e.value.tenure}`)}};var nE=2e3;function ka(n){return(n instanceof re?n.errors.map(({cause:t})=>t):[n]).find(t=>t instanceof De)}async function Ut(n,e=t=>{}){for(;;){let t=new Promise(r=>setTimeout(r,nE*(1+Math.random())));
try{return await n()}catch(r){if(!(r instanceof re||r instanceof Yt)||ka(r))throw r;e(r),await t}}}var mp=(n,e)=>e.some(t=>n instanceof t),tb,nb;function rE(){return tb||(tb=[IDBIndex,IDBObjectStore,IDBCursor,IDBDatabase,IDBTransaction])}function sE(){return nb||(nb=["advance","continue","continueP\
rimaryKey"].map(n=>IDBCursor.prototype[n]))}var gp=new WeakMap,dp=new WeakMap,zf=new WeakMap;function oE(n){let e=new Promise((t,r)=>{let s=()=>{n.removeEventListener("success",o),n.removeEventListener(
"error",i)},o=()=>{t(Gs(n.result)),s()},i=()=>{r(n.error),s()};n.addEventListener("success",o),n.addEventListener("error",i)});return zf.set(e,n),e}function iE(n){if(gp.has(n))return;let e=new Promise(
(t,r)=>{let s=()=>{n.removeEventListener("complete",o),n.removeEventListener("error",i),n.removeEventListener("abort",i)},o=()=>{t(),s()},i=()=>{r(n.error||new DOMException("AbortError","AbortError")),
s()};n.addEventListener("complete",o),n.addEventListener("error",i),n.addEventListener("abort",i)});gp.set(n,e)}var wp={get(n,e,t){if(n instanceof IDBTransaction){if(e==="done")return gp.get(n);if(e===
"store")return t.objectStoreNames[1]?void 0:t.objectStore(t.objectStoreNames[0])}return Gs(n[e])},set(n,e,t){return n[e]=t,!0},has(n,e){return n instanceof IDBTransaction&&(e==="done"||e==="store")?!0:
e in n}};function ib(n){wp=n(wp)}function aE(n){return sE().includes(n)?function(...e){return n.apply(yp(this),e),Gs(this.request)}:function(...e){return Gs(n.apply(yp(this),e))}}function cE(n){return typeof n==
"function"?aE(n):(n instanceof IDBTransaction&&iE(n),mp(n,rE())?new Proxy(n,wp):n)}function Gs(n){if(n instanceof IDBRequest)return oE(n);if(dp.has(n))return dp.get(n);let e=cE(n);return Object.is(e,n)||
(dp.set(n,e),zf.set(e,n)),e}var yp=n=>zf.get(n);function ab(n,e,{blocked:t,upgrade:r,blocking:s,terminated:o}={}){let i=indexedDB.open(n,e),a=Gs(i);return r&&i.addEventListener("upgradeneeded",c=>{r(Gs(
i.result),c.oldVersion,c.newVersion,Gs(i.transaction),c)}),t&&i.addEventListener("blocked",c=>t(c.oldVersion,c.newVersion,c)),a.then(c=>{o&&c.addEventListener("close",()=>o()),s&&c.addEventListener("v\
ersionchange",l=>s(l.oldVersion,l.newVersion,l))}).catch(()=>{}),a}var lE=["get","getKey","getAll","getAllKeys","count"],fE=["put","add","delete","clear"],pp={};function rb(n,e){if(!(n instanceof IDBDatabase&&!(e in n)&&typeof e=="string"))return;if(pp[e])return pp[e];
let t=e.replace(/FromIndex$/,""),r=e!==t,s=fE.includes(t);if(!(t in(r?IDBIndex:IDBObjectStore).prototype)||!(s||lE.includes(t)))return;let o=async function(i,...a){let c=this.transaction(i,s?"readwrit\
e":"readonly"),l=c.store;return r&&(l=l.index(a.shift())),(await Promise.all([l[t](...a),s&&c.done]))[0]};return pp[e]=o}ib(n=>({...n,get:(e,t,r)=>rb(e,t)||n.get(e,t,r),has:(e,t)=>!!rb(e,t)||n.has(e,t)}));
var uE=["advance","continue","continuePrimaryKey"],sb={},xp=new WeakMap,cb=new WeakMap,hE={get(n,e){if(!uE.includes(e))return n[e];let t=sb[e];return t||(t=sb[e]=function(...r){xp.set(this,cb.get(this)[e](
...r))}),t}};async function*dE(...n){let e=this;if(e instanceof IDBCursor||(e=await e.openCursor(...n)),!e)return;e=e;let t=new Proxy(e,hE);for(cb.set(t,e),zf.set(t,yp(e));e;)yield t,e=await(xp.get(t)||
e.continue()),xp.delete(t)}function ob(n,e){return e===Symbol.asyncIterator&&mp(n,[IDBIndex,IDBObjectStore,IDBCursor])||e==="iterate"&&mp(n,[IDBIndex,IDBObjectStore])}ib(n=>({...n,get(e,t,r){return ob(
e,t)?dE:n.get(e,t,r)},has(e,t){return ob(e,t)||n.has(e,t)}}));var Vs=class{constructor(e,t){this.databaseName=e;this.name=t}databaseName;name;database;read(e){return this.use(async t=>await t.get(this.name,e)??null)}readAll(){return this.use(e=>e.getAll(this.name))}update(e,t){
return this.use(async r=>{let{store:s,done:o}=r.transaction(this.name,"readwrite",{durability:"strict"}),i=async()=>{let a=t(await s.get(e)??null);return await s.put(a,e),a};return(await Promise.all([
i(),o]))[0]})}async use(e){let t=this.database,r=await t?.catch(()=>null);try{if(r)return await e(r)}catch(s){if(!(s instanceof DOMException&&s.name==="InvalidStateError"))throw s}return(!this.database||
this.database===t)&&(this.database=ab(this.databaseName,1,{upgrade:s=>s.createObjectStore(this.name)})),e(await this.database)}};var ls="guildhall.keys",pE=new Vs(ls,"keys");function bp(){let[n,e]=[localStorage.getItem(ls),localStorage.getItem("guildhall.key")];return n?JSON.parse(n):e?{keyring:e}:null}var lb;async function fb(){
await vp(n=>n??bp()??kp(Jt.generate()))}function dn(){return bp()??lb}async function vp(n){let e=await pE.update(ls,t=>JSON.stringify(n(t?JSON.parse(t):null)));lb=JSON.parse(e),localStorage.setItem(ls,
e)}function Sa(n){return vp(()=>n)}function Xo(n){return vp(e=>({...e??dn(),...n}))}function kp(n){return{keyring:n.export(),unsaved:n.phrase?.words()}}function Sp(n){let e=bp();return e!==null&&Jt.import(
e.keyring).public===n}var Ep=({id:n})=>`guildhall.told.${n}`;function Op(n){n.chain&&localStorage.getItem(Ep(n))===null&&Ap(n)}function Xf(n){return Op(n),Number(localStorage.getItem(Ep(n)))}function Ap(n){localStorage.setItem(
Ep(n),`${n.chain?.current.loss??0}`)}var ub=(n,{id:e})=>`guildhall.unstored.${n}.${e}.`,Mp=0;async function Rp(n,e,t){let r=ub(n,e)+t.id;Mp=Math.max(Mp+1,Date.now());try{localStorage.setItem(r,da({order:Mp,...t}))}catch{}await e.outbox.add(
t.id,t.stream,t.content).finally(()=>localStorage.removeItem(r))}function hb(n,e){let r=Object.keys(localStorage).filter(s=>s.startsWith(ub(n,e))).map(s=>({key:s,item:ip(localStorage.getItem(s)??"")}));
return r.sort((s,o)=>s.item.order-o.item.order),Promise.all(r.map(({key:s,item:o})=>e.outbox.get(o.id)?localStorage.removeItem(s):Rp(n,e,o)))}var Yf="guildhall.group.",db="guildhall.open.",mE=2e3,gE=new Intl.Collator(void 0,{numeric:!0});function mb(){navigator.storage?.persist()}function Yo(){return localStorage.getItem("guildhall.name")??
""}function Ea(n){localStorage.setItem("guildhall.name",n)}function us(){return Object.keys(localStorage).filter(t=>t.startsWith(Yf)).sort().map(t=>JSON.parse(localStorage.getItem(t)??"")).sort((t,r)=>gE.
compare(t.name,r.name))}var pb=new Vs("guildhall","groups"),gb=new Vs("guildhall.memberships","memberships");async function wb(){for(let n of await gb.readAll()){let{user:e,id:t,name:r}=JSON.parse(n);
!fs(t)&&Sp(e)&&localStorage.setItem(Yf+t,JSON.stringify({id:t,name:r}))}}function wE(n){return{read:()=>pb.read(n),update:async e=>{await pb.update(n,e)}}}var or=class n{constructor(e,t,r,s){this.group=
e;this.user=t;this.store=r;[this.name,this.end]=[s?.name,s?.end??null],this.open=sessionStorage.getItem(db+e.id)??s?.open??e.id,Op(e);let o=()=>this.state==="owed"&&this.save();addEventListener("pageh\
ide",o),document.addEventListener("visibilitychange",o)}group;user;store;name;open;end;state="ready";isKept=!1;static async open(e,t,r=null){let[s,o]=[fs(t),wE(t)],i=await o.read(),a=i??s?.saved,c=a?e.
restore(a):r?e.invited(r):e.group(t);return i===null&&c.markDeliveredRead(),new n(c,e.keyring.public,o,s)}keep(){return this.isKept?this.group:(this.group.keepIn(this.store),hb(this.user,this.group),this.
isKept=!0,this.group)}setEnd(e){return this.end=e,this.save()}setOpen(e){this.open=e,sessionStorage.setItem(db+this.group.id,e),this.list(fs(this.group.id)?.saved)}async save(){if(this.name===void 0)return;
let[{user:e,name:t},{id:r}]=[this,this.keep()],s=fs(r)?.name!==t;await Promise.all([this.group.persist(),s&&gb.update(r,()=>JSON.stringify({user:e,id:r,name:t}))]),this.list(void 0)}list(e){if(!Sp(this.
user))return;let{group:t,name:r="",open:s,end:o}=this,i={id:t.id,name:r,open:s,end:o,saved:e,visitedMs:Date.now()};localStorage.setItem(Yf+t.id,JSON.stringify(i))}saveSoon(){if(this.state!=="ready"){this.
state="owed";return}this.save(),this.state="pausing",setTimeout(()=>{let e=this.state==="owed";this.state="ready",e&&this.saveSoon()},mE)}};function fs(n){return JSON.parse(localStorage.getItem(Yf+n)??
"null")}function pn(){return Jt.import(dn().keyring)}function xb(){let n=({public:t,keys:r})=>`${t} ${r.number}`,e=n(pn());addEventListener("storage",({key:t})=>t===ls&&n(pn())!==e&&location.reload())}function eu(){
return dn().unsaved}function Jf(n){return Promise.all(us().map(async({id:e})=>(await or.open(n,e)).group))}function yE({home:n,groups:e}){if(e.size>0)throw new Error(`${e.size} of your groups did not \
take the change, and your earlier key may still work there`);if(n)throw n}var xE=3e3,Qf=class{constructor(e){this.home=e;this.options={home:e,transport:new va}}home;options;isReplacing=!1;client(e=""){
let[t,r]=[pn(),!!dn().listed];return new zo({...this.options,key:t,name:e,protectsOwnership:!eu(),mayLackGroups:r&&!t.isBound,isFirstHome:!r})}async register(e,t){await e.register(Zf(e),t).catch(r=>{if(!(r instanceof
_e&&r.problem.kind==="HandleTaken"))throw r})}async registerUnlessSilent(e){let t=new Promise(r=>setTimeout(r,xE));await Promise.race([Ut(()=>this.register(e)),t])}async list(e,t){e.keyring.certificate&&
(await e.deposit(Zf(e),[t,...await Jf(e)]),dn().listed||await Xo({listed:!0}))}async addPhrase(){let e=dn();await Sa(kp(pn().withRecovery()));let t=this.client();await t.deposit(Zf(t),[]).catch(async r=>{
throw r instanceof ke&&await Sa(e),r}),yE(await t.announceKeys(await Jf(t)))}async confirmSaved(e){let t=this.client(),{server:r,addresses:s=[]}=this.home,o=t.keyring.unlocked(Qn.parse(e)).atHome({server:r,
addresses:s});await this.register(t),await t.deposit(Zf(t),await Jf(t)),await Xo({keyring:o.export(),unsaved:void 0,listed:!0})}async replaceKey(e,t,r){let s=this.client().withKeys(pn().unlocked(Qn.parse(
e))),o=await Jf(s),{client:i,groups:a}=await(t?s.replacementOfAll(o):s.replacement(o));await Sa({keyring:i.keyring.export(),listed:!0,unfinished:{groups:[],isInDoubt:!0}}),this.isReplacing=!0;let c=await i.
announceKeys(a),l=[...c.groups.keys()].map(d=>({id:d,name:fs(d)?.name||d.slice(0,8)})),f=l.filter(({id:d})=>r.includes(d)),[u,h]=[l.filter(d=>!f.includes(d)),c.home!==null];await Xo({gone:f,news:h||u.
length>0?void 0:"replaced",unfinished:h||u.length>0?{groups:u,isInDoubt:h}:void 0}),await yb(i,a.slice(o.length))}async restore(e){let[{client:t,groups:r,gap:s},o]=[await zo.recover(Qn.parse(e),this.options),
pn()],i=o.public===t.keyring.public;if(!i&&us().length>0)throw new Error("this browser holds another member, who would be lost; use another browser profile");let a=(i&&o.keys.number>t.keyring.keys.number?
o:t.keyring).export();await Sa({keyring:a,listed:!0,news:s?"partial":void 0,unfinished:a===dn().keyring?dn().unfinished:void 0}),await yb(t,r)}};async function yb(n,e){let t=async r=>{let s=await r.snapshot().
catch(()=>null),o=await or.open(n,r.id);o.group.merge(r.save()),o.name=s?s.streams[0]?.state.settings.name:o.name??r.id.slice(0,8),await o.save()};await Promise.all(e.map(t))}function Zf({keyring:n}){
return`web-${n.public.slice(0,16)}`}var bb="No server could answer for this group. Try again in a moment.",bE={InviteInvalid:"This invite has expired, is used up or was revoked, or is closed to you for now. Ask for a new one.",WrongKey:"\
The key in this browser has been replaced. Restore from your recovery phrase to go on.",Banned:"You are banned from this group.",NoAccess:"You are not a member here. Unless you are banned, an invite l\
ets you in."};function Cp(n,e){return n instanceof re&&n.errors.some(({cause:t})=>t instanceof _e&&t.problem.kind===e)}function _r(n){let e=n instanceof q&&bE[n.refusal];if(e)return e;if(n instanceof _e&&
n.problem.kind==="Full")return"This server is full, and takes no more accounts. Ask its operator for more room.";if(n instanceof jt)return`No receipt came, so that may or may not be saved. ${_r(n.cause)}`;
if(n instanceof cn)return"The server has lost a ban or a kick of yours, or the end of an invite. Send that again, or dismiss it, first.";if(n instanceof Xt)return"The server is full. Members can still\
 read, leave and delete. Ask its operator for more room.";let t=o=>Cp(n,o);if(t("Full"))return"Your home says that the group's server is full. Ask its operator for more room.";if(t("Stopped"))return"Y\
our home says that the group is stopped. Ask the operator of its server.";if(n instanceof _e&&n.problem.kind==="BadToken")return"That token is not valid. It may have expired, or be used up.";if(Lp(n))
return`This server does not let you register. Ask its operator for a token, or to allow your key: ${pn().public}`;let r=ka(n);if(r)return`A server's answer failed the check \u201C${r.failure}\u201D, and wa\
s thrown away.`;if(n instanceof re)return bb;let s=Tn(n instanceof Error?n.message:String(n));return`${s.charAt(0).toUpperCase()}${s.slice(1)}.`}function vb(n){let e=_r(n instanceof jt?n.cause:n);return`${e===
bb?"No receipt has come yet.":e} The page keeps trying.`}function Lp(n){return n instanceof _e&&n.problem.kind==="NotAllowed"}function We(n,...e){let t=n instanceof ze&&n.evidence,r=t?Xe("link",()=>vE(
t),"Save the evidence"):"";ee("problem").replaceChildren(cs(_r(n),r&&" ",r,...e))}async function tu(n,e){n.inert=!0;try{await e()}catch(t){n.inert=!1,We(t)}}function Br(){ee("problem").replaceChildren()}
function vE(n){let e=URL.createObjectURL(new Blob([new Uint8Array(n)]));Object.assign(document.createElement("a"),{href:e,download:"fork.evidence"}).click()}var Nr=ee("dialog");function Gt(n,e,t,r){let s=!1,[o,i]=[N("p",""),N("button","",t)];[o.role,i.type,Nr.ariaLabel]=["alert","submit",n];let a=Xe("link",()=>Nr.close(),"Not now"),c=N("form","",N("h1","",
n),...e,o,N("footer","",i,a));return c.addEventListener("submit",async l=>{l.preventDefault(),[i.disabled,o.textContent]=[!0,""];try{await r(),s=!0,c.isConnected&&Nr.close()}catch(f){o.append(_r(f))}i.
disabled=!1}),Nr.replaceChildren(c),Nr.onclose=()=>Nr.open||c.remove(),Nr.open||Nr.showModal(),(c.querySelector("textarea, input")??i).focus(),new Promise(l=>Nr.addEventListener("close",()=>l(s),{once:!0}))}
function en(n,e){return N("label","",n,e)}var nu=class{constructor(e,t){this.group=e;this.enter=t}group;enter;draw(e,t){let r=e?.settings.rules.locked&&e.role==="Member",s=e&&!e.settings.rules.closed&&!r,o=s&&(e.role!=="Member"||!e.settings.rules.
no_circles);zs("new-circle",o&&(()=>this.createCircle()));let i=s&&e.role!=="Member";zs("new-channel",i&&(()=>this.createChannel(e)));let a=t?.channel;if(zs("change-channel",i&&a&&(()=>this.changeChannel(
t.id,a))),t&&ne(t.id)){zs("make-invite",i&&(()=>this.invite(e,e))),zs("leave",()=>{this.group.unfollowChannel(t.id),this.enter(this.group.id)}),ee("leave").textContent="Stop following this channel";return}
zs("make-invite",s&&t&&t.role!=="Member"&&(()=>this.invite(e,t)));let c=t?.id===this.group.id;zs("leave",t&&!(c&&t.role==="Owner")&&(()=>this.leave(t))),ee("leave").textContent=`Leave this ${c?"group":
"circle"}`}createChannel({settings:e}){let[t,r]=[as(N("input","")),kb(e.full_since!==null)],s=["Every member can read a channel.",en("Name",t),en("Newcomers can read what came before them",r)];Gt("New\
 channel",s,"Create",async()=>this.enter(await Oh(this.group,t.value.trim(),r.checked?"Full":"SinceJoin")))}changeChannel(e,t){let r=Object.assign(as(N("input","")),{value:t.name}),s=kb(t.is_archived),
o=[en("Name",r),en("Archived: it can be read, and nobody posts",s)];Gt("Change this channel",o,"Save",async()=>{r.value.trim()!==t.name&&await Ah(this.group,e,r.value.trim()),s.checked!==t.is_archived&&
await Mh(this.group,e,s.checked)})}createCircle(){let e=as(N("input",""));Gt("New circle",["Only those whom you invite can see a circle, or tell that it exists.",en("Name",e)],"Create",async()=>this.enter(
await this.group.createCircle(e.value.trim())))}invite(e,t){let r=e.role==="Member"?[t.id]:[e.id,t.id],s=e.role==="Member"?"Any member of the group who has":"Anyone who has",o=N("div","",`${s} the lin\
k can join `,pe(t.settings.name)," for 7 days.");Gt("Invite people",[o],"Make a link",async()=>{let i=new URL(`#${await this.group.invite(r)}`,location.href).href,a=Object.assign(N("textarea",""),{value:i,
readOnly:!0,rows:5});Gt("Invite people",[o,en("Link",a)],"Copy",()=>navigator.clipboard.writeText(i)),a.select()})}leave({id:e,settings:t}){let r=e===this.group.id?" or its circles":"",s=["You will no\
 longer be able to read ",pe(t.name),`${r}. Your messages stay.`];Gt("Leave?",[N("div","",...s)],"Leave",()=>this.group.leave(e))}};function kb(n){return Object.assign(N("input",""),{type:"checkbox",checked:n})}
function zs(n,e){Object.assign(ee(n),{hidden:!e,onclick:e||null})}var Jo=class{root;choose;name=pe("");constructor(e,t){this.choose=Xe(e,t,this.name),this.root=N("li","",this.choose)}draw(e,t,r){this.name.textContent!==Tn(e)&&(this.name.textContent=Tn(e)),Wf(this.choose,
t),this.choose.ariaCurrent=String(r)}};var Sb="0".repeat(64),ru=class{constructor(e,t,r){this.group=e;this.choose=t;this.onChange=r}group;choose;onChange;rows=new Map;buttons=new Map;listed=Sb;wanted=Sb;isListing=!1;buttonOf(e){let t=this.
buttons.get(e)??new Jo("channel",()=>this.choose(e));return this.buttons.set(e,t),t}async follow({tip:e}){if(this.wanted=e.roots.channels,!this.isListing){this.isListing=!0;try{for(;this.listed!==this.
wanted;){let t=this.wanted;this.rows=await Ut(()=>Ei(this.group)),this.listed=t,this.draw(),this.onChange()}}catch(t){t instanceof q||We(t)}this.isListing=!1}}draw(){let t=[...this.rows].sort(([,s],[,
o])=>Number(s.is_archived)-Number(o.is_archived)).map(([s,{name:o,is_archived:i}])=>{let[a,c]=[this.buttonOf(s),this.group.followed.has(s)];return c||a.draw(o,0,!1),a.root.classList.toggle("quiet",i||
!c),a.root}),r=ee("channels");(t.length!==r.children.length||t.some((s,o)=>s!==r.children[o]))&&r.replaceChildren(...t)}};var su=class{constructor(e,t,r){this.user=e;this.stream=t;this.send=r;this.box.value=sessionStorage.getItem(this.key)??"";let s=ee("compose");s.addEventListener("input",()=>this.keep()),s.addEventListener(
"keydown",o=>{o.target!==this.box||o.key!=="Enter"||o.shiftKey||o.isComposing||(o.preventDefault(),s.requestSubmit())}),s.addEventListener("submit",o=>{o.preventDefault(),this.box.value.trim()&&this.submit(),
this.focus()})}user;stream;send;box=ee("draft");get key(){return`guildhall.draft.${this.user}.${this.stream}`}keep(){this.box.value?sessionStorage.setItem(this.key,this.box.value):sessionStorage.removeItem(
this.key)}focus(){this.box.focus()}show(e){this.stream=e;let t=this.box.cloneNode();t.value=sessionStorage.getItem(this.key)??"",this.box.replaceWith(t),this.box=t}close(){ee("compose").hidden=!this.box.
value}submit(){Br();try{if(new TextEncoder().encode(this.box.value).length>A.bodyBytes)throw new RangeError(`a message has at most ${rt(A.bodyBytes,"byte")}`);this.send(this.stream,this.box.value),this.
box.value="",this.keep()}catch(e){We(e)}}};var kE={receipt:"Waiting for a receipt",tail:"Waiting for a message that is saved"},SE="This group cannot be reached. It will catch up by itself.",EE="The group's server no longer shows the history th\
at this browser has checked. Tell the group's owner",[OE,AE]=[5,2e3],ou=class{constructor(e,t){this.checks=e;this.register=t}checks;register;pause="Catching up";isOut=!1;isBroken=!1;offsetS=0;backlog;isRegistering=!1;awaited=null;session=null;ended=new AbortController;watch(e){
let{signal:t}=this.ended;this.session=e,addEventListener("offline",()=>this.reconnect("This device is offline"),{signal:t}),addEventListener("online",()=>this.reconnect(),{signal:t}),document.addEventListener(
"visibilitychange",()=>document.hidden||this.reconnect(),{signal:t})}reconnect(e="Reconnecting"){this.session?.reconnect(),this.pause=e,this.draw()}handle(e){if(e.kind==="Snapshot")[this.pause,this.isOut,
this.isBroken]=["Catching up",!1,!1],this.offsetS=e.snapshot.statement.value.time-performance.now()/1e3;else if(e.kind==="Commits"&&!this.pause)this.noteAge(e.state.tip.time);else if(e.kind==="CaughtU\
p")this.pause=null;else if(e.kind==="Reachable")this.isOut=!e.isReachable;else if(e.kind==="Reconnecting")this.pause=`Reconnecting. ${_r(e.cause)}`,this.isOut||=e.cause instanceof re||e.cause instanceof
Yt,this.isBroken||=["Rollback","Fork"].includes(ka(e.cause)?.failure??""),Cp(e.cause,"NotRegistered")&&this.registerAgain();else return;this.draw()}get isFollowing(){return!this.ended.signal.aborted}checkHistory(){
if(this.isBroken)throw new Error("nothing is sent until the server shows this history again")}noteAge(e){let t=()=>{this.backlog=void 0,this.draw()};clearTimeout(this.backlog),this.backlog=performance.
now()/1e3+this.offsetS-e>OE?setTimeout(t,AE):void 0}async registerAgain(){this.isRegistering||(this.isRegistering=!0,await this.register().catch(e=>e instanceof re||We(e)),this.isRegistering=!1)}setAwaited(e){
this.awaited=e,this.draw()}end(){this.ended.abort(),ee("outage").replaceChildren(),this.checks.set("tail","waiting","Ended")}draw(){if(this.ended.signal.aborted)return;let e=this.isBroken?`${EE}.`:this.
isOut?SE:"";ee("outage").textContent!==e&&(ee("outage").textContent=e);let t=this.backlog?"Catching up":this.awaited&&kE[this.awaited],r=this.pause??(this.isOut?"Waiting for the authority":t);this.checks.
set("tail",r?"running":"passed",r??"Each commit links to the last")}};var Eb=5,ME={Join:"your join",Accept:"your entry into a circle",Decline:"your refusal of an offer",Leave:"your leaving",SetName:"a change of name",SetHome:"a change of home",SetRole:"a change of role",
Set:"a change of settings",PassOwnership:"a change of owner",Invite:"an invite",Offer:"an offer",Retract:"a retraction",Purge:"a purge",Kick:"a kick",Ban:"a ban",Unban:"the lifting of a ban",Revoke:"t\
he end of an invite"};function RE(n){return n.kind==="Create"?N("span","","the circle ",pe(n.name)):n.kind!=="Message"?ME[n.kind]??"a change":/^text\//i.test(n.content_type)?pe(new TextDecoder().decode(
n.body).slice(0,80)):"a message"}function Tp(n){return[...n.slice(0,Eb).flatMap((t,r)=>[r>0?", ":"",RE(t)]),n.length>Eb?", and more. ":". "]}var Zo=class{constructor(e,t){this.group=e;this.keep=t}group;keep;root=Object.
assign(N("div","offer"),{id:"lost",hidden:!0});drawn="";get hasJoin(){return this.group.lost().some(({addressed:e})=>e.stream===this.group.id&&e.entry.content.kind==="Join")}draw(){let e=this.group.lost().
filter(({addressed:c})=>c.entry.content.kind!=="Message"),t=e.map(({position:c,isCertain:l,addressed:f})=>`${f.stream} ${c} ${l}`).join();if(t===this.drawn)return;[this.drawn,this.root.hidden]=[t,e.length===
0];let r=Tp(e.map(({addressed:c})=>c.entry.content)),s=Xe("link",()=>tu(s,()=>this.each(e,c=>this.repeat(c))),"Send again"),o=Xe("link",()=>this.each(e,c=>this.group.dismiss(c)),"Dismiss"),a=[`The ser\
ver ${e.every(({isCertain:c})=>c)?"has":"may have"} lost ${rt(e.length,"commit")} of yours: `,...r];this.root.replaceChildren(N("p","",...a,s," ",o))}async repeat(e){await this.group.repeat(e).catch(t=>{
let r=t instanceof jt?t.cause instanceof q:t instanceof q&&t.refusal==="NoAccess";if(r&&e.addressed.entry.content.kind==="Create")return this.group.dismiss(e),We("it is too late to bring that circle b\
ack. Make a new one");if(!(r||t instanceof q||t instanceof Sn))throw t;We(t)})}async each(e,t){let r=this.hasJoin;try{for(let s of e)await t(s)}finally{this.drawn="?",this.draw(),await this.keep(),r&&
!this.hasJoin&&location.reload()}}};var iu=class{lines=new Map;show(e,...t){this.drop(e);let r=cs(...t);this.lines.set(e,r),ee("notice").prepend(r)}drop(e){this.lines.get(e)?.remove(),this.lines.delete(e)}};function au(n){return n?.tenures.
findLast(({copied:e})=>e!==null)?.copied??null}function cu(n){return`The group has gone on from a copy. What was saved after ${new Date(n*1e3).toLocaleString()} may be lost.`}function Ob({current:{copied:n,
server:e},tenures:t},r){let[s,o]=[r.server(e),t.at(-2)?.server===e];return n!==null?o?[]:["The group has gone on from a copy at ",s,"."]:o?["The group's server, ",s,", has a new key. The owner signed \
for it."]:["The group was just handed to ",s,". The owner and both servers signed for it."]}var CE=20,lu=class{constructor(e,t){this.group=e;this.people=t;this.root.id="offers",this.root.ariaLabel="Offers"}group;people;root=N("ul","");rows=new Map;drawn="";asked=0;mayHaveAny=!1;handle({kind:e}){
(e==="Offers"||(e==="Snapshot"||e==="Reachable")&&this.mayHaveAny)&&this.refresh()}async refresh(){this.mayHaveAny=!0;let e=++this.asked,r=await Ut(async()=>{let a=[];if(e===this.asked)for await(let c of this.
group.offers())a.push(c);return a}).catch(()=>null);if(!r||e!==this.asked||(this.mayHaveAny=r.length>0,JSON.stringify(r)===this.drawn))return;this.drawn=JSON.stringify(r);let s=r.sort((a,c)=>c.expires-
a.expires).slice(0,CE),o=r.length-s.length,i=s.map(a=>[JSON.stringify(a),a]);this.rows=new Map(i.map(([a,c])=>[a,this.rows.get(a)??this.row(c)])),this.root.replaceChildren(...this.rows.values(),...o>0?
[N("li","offer",`and ${rt(o,"older offer")}`)]:[])}row({circle:e,name:t,maker:r}){let s=async a=>{await tu(i,()=>this.group.write(e,{kind:a})),await this.refresh()},o=["Accept","Decline"].map(a=>Xe("l\
ink",()=>s(a),a)),i=N("li","offer",N("span","",this.people.label(r)," offers you a place in ",pe(t)),...o);return i}};var fu=class{constructor(e,t,r){this.user=e;this.group=t;this.screen=r;this.outbox=t.outbox,this.outbox.onChange(()=>this.draw());let s=(o,i)=>Xe("link",()=>Promise.all(this.failed().map(i)).catch(We),
o);this.summary.append(N("span",""),s("Send all again",({id:o,content:i})=>i&&this.outbox.retry(o)),s("Discard all",({id:o})=>this.outbox.discard(o))),ee("outbox").before(this.summary)}user;group;screen;rows=new Map;seen=new Set;isStarted=!1;outbox;summary=Object.
assign(N("p","offer"),{id:"unsent",hidden:!0});failed(){return this.outbox.items().filter(({failure:e,isNeedless:t})=>e&&!t)}start(){this.isStarted=!0,this.draw()}send(e,t){this.add(crypto.randomUUID(),
e,{kind:"Message",content_type:"text/plain",body:new TextEncoder().encode(t)})}retract({stream:e,position:t,entry:r}){let s=`retract ${e} ${t} `;if(!r||[...this.rows.keys()].some(i=>i.startsWith(s)))return;
let o={kind:"Retract",position:t,salt_hash:b.salt(r.salt)};this.add(s+crypto.randomUUID(),e,o)}saw(e){if(this.isStarted&&this.rows.size===0)return;let t=new Set(e.map(({header:r})=>r.author));for(let{
id:r,status:s,authorHash:o}of this.outbox.items())s==="Waiting"&&t.has(o)&&this.seen.add(r);this.draw()}add(e,t,r){Rp(this.user,this.group,{id:e,stream:t,content:r}).catch(We),this.start(),ee("outbox").
lastElementChild?.scrollIntoView({block:"nearest"})}draw(){if(!this.isStarted)return;let e=new Map(this.outbox.items().flatMap(a=>this.isListed(a)?[[a.id,a]]:[]));for(let[a,{shown:c,content:l}]of this.
rows){if(e.has(a))continue;c.remove(),this.rows.delete(a);let f=l?.kind==="Message"&&this.outbox.get(a);f&&this.screen.stream(f.stream)?.timeline.scrollToEnd()}let[t,r]=[this.failed().length,new Set(this.
group.lost().map(({addressed:a})=>a.stream))],s=[...e.values()].filter(a=>this.drawRow(a,r.has(a.stream)));this.summary.hidden=t<2,this.summary.firstElementChild?.replaceChildren(`${rt(t,"message")} m\
ay not be in the group.`);let o=s.findLast(({status:a})=>a==="Failed"||this.outbox.problem);o&&this.rows.get(o.id)?.shown.lastElementChild?.scrollIntoView({block:"nearest"});let i=a=>[...e.values()].some(
c=>c.status===a&&this.isReadable(c));this.screen.setAwaited(i("Sent")?"tail":i("Waiting")?"receipt":null)}isListed(e){let{id:t,stream:r,position:s}=e;return e.failure&&this.seen.delete(t),s===null?!this.
seen.has(t)&&!e.isNeedless:(this.seen.delete(t),this.rows.has(t)&&(!this.isReadable(e)||s>=(this.screen.stream(r)?.timeline.end??0n)))}isReadable({stream:e,position:t}){let r=this.screen.stream(e)?.timeline.
member.floor;return r!==void 0&&(t??r)>=r}drawRow(e,t){let r=this.rows.get(e.id)??this.addRow(e),[s,o,i]=this.describe(e,t);if(r.status===s+i)return!1;let a=(f,u)=>Xe("link",()=>u().catch(We),f),c=s===
"held"||s==="failed"&&e.content,l=N("small","",o,pe(r.streamName),i);return c&&l.append(a("Send again",()=>this.outbox.retry(e.id))),s!=="waiting"&&s!=="saved"&&l.append(a(c?"Discard":"Dismiss",()=>this.
outbox.discard(e.id))),[r.status,r.shown.className]=[s+i,s],r.shown.lastElementChild?.replaceWith(l),!0}addRow({id:e,stream:t,content:r}){let s=this.screen.stream(t),o=r?.kind==="Retract"?["Retract: ",
pe(s?.timeline.textAt(r.position)?.slice(0,80)??`#${r.position}`)]:[pe(r?.kind==="Message"?new TextDecoder().decode(r.body):"")],i=N("li","",N("p","unsent",...o),N("small","")),a={shown:i,content:r,streamName:s?.
name??"a circle that you are no longer in",status:""};return this.rows.set(e,a),ee("outbox").append(i),a}describe(e,t){let[{status:r,failure:s},{problem:o}]=[e,this.outbox],i=s==="SlowMode"&&this.screen.
stream(e.stream)?.slowS;return i?["failed","To ",`: Slow mode is on, so wait ${rt(i,"second")} after your last post.`]:s?["failed","To ",`: ${LE(s,e.content!==null,t)}`]:r==="Waiting"?o?["held","To ",
`: ${vb(o)}`]:["waiting","Sending to ",""]:this.isReadable(e)?["saved","Saved in ",""]:["unreadable","Saved in ",", where you can no longer read it."]}};function LE(n,e,t){return n==="Unknown"&&(t||!e)?
"The server has lost this, as far as this page can tell.":n==="Unknown"?"It may have been saved before you were removed.":n==="OverQuota"?"It is longer than you may write in this group for now.":n==="\
Lost"&&e?"The server has lost this. Send it again, unless it was retracted or removed since.":n==="Lost"?"The server has lost a message of yours, which this browser no longer has.":_r(n==="NotMember"?
new Sn:new q(n))}var TE=500,uu=class{constructor(e,t){this.group=e;this.onNewKey=t}group;onNewKey;keyNumbers=new Map;former=new Set;names=new Map;current=new Set;wanted=new Set;isAsking=!1;edits=null;isDrawn=!0;label(e){
return this.want(e),this.knownLabel(e)}knownLabel(e){let t=N("span","who",pe(this.nameOf(e))," ",Ir(e));return t.dataset.key=e,t.classList.toggle("former",this.former.has(e)),t}avatar(e){return $f(e,this.
nameOf(e))}keyTag(e,t,r){let s=N("small","tag");return Object.assign(s.dataset,{signer:e,number:t,words:r}),s.title="A key is replaced when a device is lost or stolen.",this.drawTag(s),s}drawTag(e){let{
signer:t="",number:r,words:s=""}=e.dataset;!e.textContent&&(this.keyNumbers.get(t)??0)>Number(r)&&(e.textContent=s)}holdTo(e){this.edits!==e&&this.current.clear(),this.edits=e}notePurges(e){e.some(({header:t,
changesRoster:r})=>t.class==="Purge"&&r)?this.refresh():e.some(({entry:t})=>t?.content.kind==="Purge")&&(this.former.size>0&&this.current.clear(),this.wantShown())}refresh(){this.current.clear(),this.
wantShown()}wantShown(){for(let{dataset:e}of document.querySelectorAll("[data-key]"))this.want(e.key??"")}setRow(e,t){this.current.add(e),this.note(e,t)}note(e,{profile:t,keys:r}){let s=this.keyNumbers.
get(e)??r.number;this.former.delete(e),this.names.set(e,t.name),this.keyNumbers.set(e,Math.max(s,r.number)),r.number>s&&this.onNewKey(e),this.isDrawn=!1}want(e){this.current.has(e)||(this.current.add(
e),this.wanted.add(e),this.isAsking||this.ask())}async ask(){for(this.isAsking=!0,await Gf();this.wanted.size>0;){let e=[...this.wanted];this.wanted.clear();try{let t=await Ut(()=>this.group.members(this.
group.id,e));for(let[o,i]of t)this.note(o,i);this.draw();let r=e.filter(o=>!t.has(o)),s=r.length>0?await Ut(()=>this.recentNames()):null;for(let o of r)this.former.add(o),this.names.set(o,s?.get(o)??"");
this.isDrawn=!1,this.draw()}catch(t){t instanceof q||We(t)}}this.isAsking=!1}async recentNames(){let e=new Map,{page:t}=await this.group.read(this.group.id,{kind:"Before",end:2n**64n-1n,count:TE});for(let{
author:r,content:s}of t.flatMap(({entry:o})=>o??[]))s.kind==="Join"||s.kind==="Create"?e.set(r,s.profile.name):s.kind==="SetProfile"?e.set(r,s.value.name):s.kind==="SetName"&&e.set(r,s.value);return e}draw(){
if(!this.isDrawn){this.isDrawn=!0;for(let e of document.querySelectorAll("[data-key]")){let t=e.dataset.key??"",r=e.querySelector("bdi"),s=r?this.nameOf(t):hp(this.nameOf(t));e.classList.toggle("forme\
r",this.former.has(t)),(r??e).textContent!==s&&((r??e).textContent=s)}for(let e of document.querySelectorAll("[data-signer]"))this.drawTag(e)}}nameOf(e){let t=this.names.get(e)??"";return Kf(t)?Tn(t):
"someone"}};var IE=1e3,Ab=40,Mb={Owner:0,Moderator:1,Member:2},hu=class{constructor(e,t,r,s){this.group=e;this.stream=t;this.people=r;this.onChange=s}group;stream;people;onChange;roles=new Map;listed=null;wanted=null;isListing=!1;async load({
tip:e}){if(this.wanted=e.roots.roster,!this.isListing){this.isListing=!0;try{for(;this.listed!==this.wanted;){let t=this.wanted;this.roles=await Ut(()=>this.list()),this.listed=t;for(let[r]of this.shown())
this.people.want(r);this.onChange()}}catch(t){t instanceof q||We(t)}this.isListing=!1}}follow(e){e.members<=Ab&&this.load(e)}roleOf(e){return this.roles.get(e)}rows(e){let t=this.shown(),r=t.map(([o,i])=>N(
"li","",this.people.avatar(o),this.people.knownLabel(o),this.people.keyTag(o,0,"new key"),i==="Member"?"":N("small","role",i.toLowerCase()))),s=e-BigInt(t.length);return s>0n&&t.length>0?[...r,N("li",
"more",`and ${rt(s,"other")}`)]:r}shown(){return[...this.roles].sort(([,e],[,t])=>Mb[e]-Mb[t]).slice(0,Ab)}async list(){let e=new Map;for await(let[t,r]of this.group.list(this.stream,"Roster"))if(this.
stream===this.group.id&&this.people.setRow(t,r),e.set(t,r.role).size>=IE)break;return e}};var _E=300,BE=new Intl.DateTimeFormat(void 0,{timeStyle:"short"}),NE=new Intl.DateTimeFormat(void 0,{dateStyle:"medium",timeStyle:"medium"}),HE=new Intl.DateTimeFormat(void 0,{dateStyle:"full"});function Ip({
header:n}){return HE.format(n.time*1e3)}function Oa(n,{position:e,id:t,header:r},...s){let o=r.time*1e3,i=N("span","stamp",BE.format(o),N("span","",` \xB7 #${e}`));return i.title=`${NE.format(o)}
Commit ${t}
Tenure ${r.tenure}`,N("li",n,...s,i)}function _p(n,e){let t=` A message was here, and commit #${e} provably removed it.`;return Oa("withheld",n,N("p","",N("strong","","Withheld."),t))}function Bp(n,e){
if(!n.entry)return _p(n,n.purge);let{author:t,content:r}=n.entry,{people:s,checks:o}=e;if(r.kind==="Seal"){if(e.serverOf(n.header.tenure)===r.server)return Oa("event",n,N("p","",o.server(r.server)," t\
ook a new key for this group"));let f=[` Tenure ${n.header.tenure} sealed this stream. It goes on under `,o.server(r.server)];return Oa("seal",n,N("p","",N("strong","","Handoff."),...f))}if(r.kind!=="\
Message")return Oa("event",n,N("p","",...PE(r,s.label(t),e)));let i=/^text\//i.test(r.content_type)?N("p","text",Tn(new TextDecoder().decode(r.body))):N("p","opaque",`${rt(r.body.length,"byte")} of `,
pe(r.content_type));i.dir="auto";let{signer:a}=n.entry.annex,c=s.keyTag(t,a.kind==="Certified"?a.value.number:0,"earlier key"),l=Oa("message",n,s.avatar(t),N("div","author",s.label(t),c),i);if(t===e.me){
let f=Xe("link retract",()=>e.retract(n),"Retract");l.append(f),l.tabIndex=-1}return l}function Cb(n,{entry:e,header:t}){let r=JSON.stringify(n.entry?.annex.signer)===JSON.stringify(e?.annex.signer);return n.
entry?.author===e?.author&&r&&t.time-n.header.time<_E}function PE(n,e,{people:t,checks:r}){switch(n.kind){case"Create":return[e," created ",pe(n.name)];case"Join":return[e," joined"];case"Add":return[
e," added ",t.label(n.user)];case"Offer":return[e," offered a place to ",t.label(n.user)];case"Accept":return[e," joined"];case"Decline":return[e," declined a place"];case"Certify":case"CertifyAtHome":
return[t.label(n.user),n.certificate.number?" replaced their key":" added a recovery key"];case"Channel":return n.value.kind==="Archive"?[e,n.value.is_archived?" archived a channel":" reopened a chann\
el"]:[e,n.value.kind==="Create"?" created the channel ":" renamed a channel to ",pe(n.value.name)];case"BeginChannel":return["This channel began"];case"Later":return[e," did something that only a late\
r release can show"];case"Upgrade":return["The server moved this stream to a newer format"];case"Close":return["The last member went, and the server closed this circle"];case"Leave":return[e," left"];case"\
Kick":return[e," removed ",t.label(n.user)];case"Ban":return[e," banned ",t.label(n.user)];case"Unban":return[e," lifted the ban on ",t.label(n.user)];case"SetRole":return[e," made ",t.label(n.user),`\
 a ${n.role.toLowerCase()}`];case"SetName":return[e," changed their name"];case"SetHome":return[e," changed their home"];case"SetProfile":return[e," changed their profile"];case"Set":return[e,...DE(n.
value)];case"Invite":return[e," made an invite"];case"Revoke":return[e," revoked an invite"];case"PauseInvite":return[e,n.is_paused?" paused an invite":" resumed an invite"];case"RateInvite":return[e,
` let an invite admit ${n.per_minute??"any number"} a minute`];case"Retract":return[e,` retracted #${n.position}`];case"Purge":return[e,` purged ${Rb(n.ranges)}`];case"Missing":return[`The copy lacked\
 the texts of ${Rb(n.ranges)}`];case"PassOwnership":return[t.label(n.user)," is now the owner"];case"Removal":return[t.label(n.user)," is no longer in the group"];case"Expire":return[`Messages before \
#${n.before} expired`];case"Rehome":return[t.label(n.user)," changed their home"];case"Home":return["The addresses of the home ",r.server(n.home)," were noted"];case"Loss":return[`The server went on f\
rom a copy. Anything from #${n.first_lost} until here is lost.`];case"Standby":return n.value?[r.server(n.value.server)," is now the standby. It keeps a copy of every circle."]:["The standby was dismi\
ssed"];case"HandoffAborted":return["A handoff to ",r.server(n.server)," was given up. That server may have read a copy."]}}function Rb(n){return n.map(({start:e,end:t})=>t>e+1n?`#${e} to #${t-1n}`:`#${e}`).
join(", ")}function UE({kind:n,value:e}){let t=e?"only moderators":"every member";switch(n){case"ReadOnly":return` let ${t} post`;case"SlowS":return e?` made members wait ${rt(e,"second")} between pos\
ts`:" turned slow mode off";case"NoCircles":return` let ${t} make circles`;case"Guarded":return` let ${e?"only the owner":"moderators"} set expiry and make large purges`;case"Heir":return e?" named th\
e circle's heir":" named no heir";case"Locked":return e?" locked the group down":" lifted the lockdown";case"Closed":return e?" closed the group":" opened the group again"}}function DE(n){switch(n.kind){case"\
Name":return n.value?[" renamed this to ",pe(n.value)]:[" changed the name"];case"Topic":return n.value?[" set the topic: ",pe(n.value)]:[" changed the topic"];case"History":return[n.value==="Full"?" \
opened history from here on to newcomers":" closed history to newcomers"];case"RetentionS":return[n.value===null?" turned expiry off":` made messages expire after ${rt(n.value,"second")}`];case"KeysOp\
en":return[` let ${n.value?"every member":"only moderators"} set application keys`];case"Later":return[" changed a setting that only a later release can show"];case"Rule":return[UE(n.value)];case"Key":
return[n.value?" set the key ":" removed the key ",pe(n.name)]}}var Lb=1e3,Np=50,FE=80;function Tb({entry:n}){let e=n?.content.kind;return(e==="Set"||e==="Create"||e==="Channel")&&n?.annex.covers.some(t=>t?.kind==="Salt")===!0}function jE({entry:n},e){let t=n?.content;
return t?.kind==="Retract"?t.position===e:!!t&&"ranges"in t&&t.ranges.some(({start:r,end:s})=>r<=e&&e<s)}var du=class{constructor(e,t,r,s,o){this.member=e;this.context=t;this.readBefore=r;this.readAt=
s;this.onRead=o;this.end=e.floor,this.root.addEventListener("scroll",()=>this.isAtEnd&&this.noteEnd()),new ResizeObserver(()=>this.isFollowing&&this.scrollToEnd()).observe(this.root)}member;context;readBefore;readAt;onRead;top=N(
"div","top");list=N("ol","");root=N("div","timeline",this.top,this.list);rows=[];end;endPx=0;purgesWhileLoading=null;unreadFrom=null;firstNew=null;get isAtEnd(){return this.root.scrollHeight-this.root.
scrollTop-this.root.clientHeight<FE}get isFollowing(){return!!this.root.hidden||this.isAtEnd||this.root.scrollTop>=this.endPx}noteEnd(){this.endPx=this.root.scrollTop;let e=this.rows.at(-1);e&&!this.root.
hidden&&this.unreadFrom===null&&this.onRead(e.commit)}textAt(e){let t=this.rows.find(({commit:r,shown:s})=>r.position===e&&s.className==="message");return(t&&Tf(t.commit)?.text)??null}jumpTo(e){let[t,
r]=[e[0],e.at(-1)];if(!(!t||!r||e.length<Np||!this.isFollowing||this.purgesWhileLoading)){if(t.position>this.end)for(let{shown:s}of this.rows.splice(0))s.remove();this.append(e,r.position+1n)}}async showUnread(e){
this.unreadFrom=e;let t=()=>this.rows[0]?.commit.position??0n;for(let o=-1n;t()>e&&t()!==o&&this.rows.length<Lb;)o=t(),this.purgesWhileLoading||await this.loadOlder(o);let r=({commit:o})=>o.position>=
e&&o.header.class==="Message",s=this.rows.find(o=>r(o)&&o.commit.entry?.author!==this.context.me);if([this.firstNew,this.unreadFrom]=[s&&t()<=e?s.commit.position:null,null],this.divide(0,this.rows.length),
!s||this.root.hidden)return this.scrollToEnd();s.shown.scrollIntoView({block:"start"}),this.endPx=Number.POSITIVE_INFINITY,this.isAtEnd&&this.scrollToEnd()}append(e,t){let r=e.filter(({position:a})=>a>=
this.end);t>this.end&&(this.end=t);let s=this.isFollowing,o=this.rowsOf(r);this.list.append(...o.map(({shown:a})=>a)),this.rows.push(...o);let i=r.filter(({header:a})=>a.class==="Purge");if(this.withhold(
i),this.purgesWhileLoading?.push(...i),s&&!this.purgesWhileLoading)for(let{shown:a}of this.rows.splice(0,Math.max(0,this.rows.length-Lb)))a.remove();this.divide(0,1),this.divide(Math.max(this.rows.length-
o.length,0),this.rows.length),this.drawTop(),s?this.scrollToEnd():this.endPx=Number.POSITIVE_INFINITY}keepOnly(e,t){let r=c=>e.has(c),s=e.position(t);s<this.end&&(this.end=s),this.end=e.keptBefore(this.
end);for(let{commit:c,shown:l}of this.rows)r(c.position)||l.remove();this.rows=this.rows.filter(({commit:c})=>r(c.position));let o=this.rows.splice(0,this.rows.findLastIndex(({purge:c})=>c!==null&&!r(
c))+1);for(let{shown:c}of o)c.remove();let i=o.length>0||this.rows.length===0||this.purgesWhileLoading!==null,a=this.rows[0]?.commit.position??this.end;this.purgesWhileLoading=null,this.drawTop(),i&&a>
this.member.floor&&this.loadOlder(a)}scrollToEnd(){this.root.hidden||(this.root.scrollTop=this.root.scrollHeight,this.noteEnd())}rowsOf(e){return e.map(t=>({commit:t,shown:Bp(t,this.context),purge:t.purge}))}divide(e,t){
this.rows.slice(e,t).forEach(({commit:r,shown:s},o)=>{let[i,a]=[this.rows[e+o-1],Ip(r)],c=!i||Ip(i.commit)!==a;s.querySelector(".day")?.remove();let l=r.position===this.firstNew,f=[l&&"New",c&&a].filter(
Boolean).join(" \xB7 ");f&&s.prepend(N("div",l?"day new":"day",f));let u=!c&&!l&&[i.shown,s].every(({className:h})=>h==="message");s.toggleAttribute("data-continues",u&&Cb(i.commit,r))})}withhold(e){if(e.
length!==0)for(let[t,r]of this.rows.entries()){let s=Tb(r.commit)&&e.find(a=>jE(a,r.commit.position));s&&this.reread(r,s.position).catch(We);let o=r.shown.className==="message"&&e.find(a=>Nl(a,r.commit));
if(!o)continue;let i=_p(r.commit,o.position);r.shown.replaceWith(i),[r.shown,r.purge]=[i,o.position],this.divide(t,t+2)}}async reread(e,t){let r=await Ut(()=>this.readAt(e.commit.position)),s=this.rows.
indexOf(e);if(s<0||r?.id!==e.commit.id||Tb(r))return;let o=Bp(r,this.context);e.shown.replaceWith(o),this.rows[s]={commit:r,shown:o,purge:r.purge??t},this.divide(s,s+2)}async loadOlder(e){let t=[];this.
purgesWhileLoading=t,this.drawTop();let r=await this.readBefore(e).catch(i=>We(i));if(this.purgesWhileLoading!==t)return;let s=this.root.scrollHeight-this.root.scrollTop,o=this.rowsOf(r??[]);this.list.
prepend(...o.map(({shown:i})=>i)),this.rows.unshift(...o),this.divide(0,o.length+1),this.withhold(t),this.purgesWhileLoading=null,this.drawTop(),this.root.scrollTop=this.root.scrollHeight-s,this.endPx=
Number.POSITIVE_INFINITY}drawTop(){let{floor:e}=this.member,t=this.rows[0]?.commit.position??e,r=`${t} ${this.purgesWhileLoading!==null}`;if(this.top.dataset.state===r)return;if(this.top.dataset.state=
r,t>e){let i=Xe("older",()=>this.loadOlder(t),`Load older (${rt(he(t)-he(e),"commit")} above your floor)`);i.disabled=this.purgesWhileLoading!==null,this.top.replaceChildren(i);return}let s=he(e),o=s===
0n?"This is the start of the stream.":`The ${rt(s,"commit")} before it ${s===1n?"is":"are"} not yours to read.`;this.top.replaceChildren(N("p","floor",N("strong","",`Your floor is #${e}.`),` ${o}`))}};var Ib=20,qE=6e4,Qo=class n{constructor(e,t,r,s){this.client=e;this.homeUrl=t;this.list=r;this.shown=s;n.current?.closed.abort(),n.current?.inbox?.close(),n.current=this,r.replaceChildren();for(let o of us())
!o.end&&o.id!==s?.group.id&&this.addLink(o)}client;homeUrl;list;shown;static current;closed=new AbortController;links=new Map;groups=[];inbox;askNow=()=>{};addLink({id:e,name:t},...r){let s=N("a","",N(
"span","unseen","Return to "),pe(t));this.links.set(e,Object.assign(s,{href:`#${e}`})),this.list.append(N("li","",s,...r))}async lookBack(e){let t=await or.open(this.client,e.id);if((await t.group.snapshot()).
streams.length===0)return;await t.setEnd(null);let r=t.group.lost().length>0;this.addLink(e,` You are a member again.${r?" The server has lost commits of yours.":""}`)}async start(){let e=us().sort((i,a)=>(a.
visitedMs??0)-(i.visitedMs??0)),t=e.filter(({id:i})=>this.links.has(i));(async()=>{for(let i of e.filter(({end:a})=>a).slice(0,Ib))this.closed.signal.aborted||await this.lookBack(i).catch(()=>{})})();
let s=(await Promise.allSettled(t.map(({id:i})=>or.open(this.client,i)))).flatMap(i=>i.status==="fulfilled"?[i.value.keep()]:[]);this.groups=[...this.shown?[this.shown.group]:[],...s.slice(0,this.isMultiplexed?
Ib:0)];let{signal:o}=this.closed;addEventListener("online",()=>this.restart(),{signal:o}),document.addEventListener("visibilitychange",()=>this.restart(),{signal:o}),!o.aborted&&(this.restart(),this.keepAsking(
s))}async keepAsking(e){for(;!this.closed.signal.aborted;){let t=new Promise(r=>{this.askNow=r});for(let r of e)this.closed.signal.aborted||this.inbox&&this.groups.includes(r)||(await r.snapshot().catch(
()=>{}),this.drawLoss(r));await Promise.race([t,new Promise(r=>setTimeout(r,qE))])}}drawLoss(e){let t=this.links.get(e.id);t&&!t.nextSibling&&(e.chain?.current.loss??0)!==Xf(e)&&t.after(N("small","los\
s"," has gone on from a copy"))}markRead(e){this.shown&&this.inbox?.markRead(this.shown.group.id,e)}get isMultiplexed(){let t=performance.getEntries().some(({name:r,nextHopProtocol:s})=>r.startsWith(this.
homeUrl)&&s==="http/1.1");return this.homeUrl.startsWith("https:")&&!t}async restart(){this.inbox?.sync().catch(()=>{}),this.inbox?.close(),this.inbox=document.hidden||this.groups.length===0?void 0:this.
client.inbox(this.groups);let[e,t]=[new Map,new Map];for await(let{group:r,stream:s,count:o}of this.inbox??[]){let i=(t.get(r)??0)-(e.get(s)??0)+(o??0);t.set(r,i),e.set(s,o??0);let[a,c]=[this.links.get(
r),this.groups.find(({id:l})=>l===r)];c&&this.drawLoss(c),a?Wf(a,i):this.shown?.setUnread(s,o??0)}}};var KE=100,pu=class{constructor(e,t,r,s){this.kept=e;this.checks=s;let[{group:o},i]=[e,t.keyring.public];[this.group,this.toldLoss]=[o,Xf(o)],this.people=new uu(o,c=>this.notices.show(c,this.people.label(
c)," has replaced their key.")),this.actions=new nu(o,c=>this.select(c)),this.channels=new ru(o,c=>this.select(c),()=>{for(let c of this.streams.keys())this.draw(c);this.drawActions()}),this.selected=
o.id,this.context={me:i,checks:s,people:this.people,serverOf:c=>o.chain?.tenures[c]?.server,retract:c=>this.pending.retract(c)},this.composer=new su(i,o.id,(c,l)=>this.send(c,l)),this.liveness=new ou(
s,()=>r.register(t)),this.pending=new fu(i,o,{stream:c=>{let l=this.streams.get(c);return l&&{name:this.nameOf(l),timeline:l.timeline,slowS:l.state.settings.rules.slow_s}},setAwaited:c=>this.liveness.
setAwaited(c)});let a=(c,l)=>{this.counts.set(c,l),this.draw(c)};this.unread=new Qo(t,r.home.web,ee("others"),{group:o,setUnread:a})}kept;checks;streams=new Map;people;notices=new iu;group;context;actions;channels;composer;pending;unread;counts=new Map;lastRead;liveness;selected;verifiedCommits=0;isBanned=!1;caughtUp=!1;toldLoss;async follow(e){
ee("hall").hidden=!1;let{open:t}=this.kept;e.snapshot.streams.some(({state:o})=>o.head.stream===t)&&this.select(t),this.composer.focus(),e.snapshot.refusals.some(o=>o&&o!=="AlreadyMember")&&this.notices.
show("invite","Part of this invite is no longer good.");let r=new lu(this.group,this.people),s=new Zo(this.group,()=>this.kept.save());ee("notice").after(r.root,s.root),this.group.outbox.onChange(()=>s.
draw()),this.liveness.watch(e),await this.unread.start(),document.addEventListener("visibilitychange",()=>{this.drawTitle(),!document.hidden&&this.streams.get(this.selected)?.timeline.isFollowing&&this.
showUnread()});try{for await(let o of e)this.handle(o),this.liveness.handle(o),this.pending.saw("commits"in o?o.commits:[]),r.handle(o),o.kind==="Snapshot"&&s.draw(),this.kept.name=this.streams.get(this.
group.id)?.state.settings.name??this.kept.name,this.kept.saveSoon(),await Gf()}finally{this.liveness.end()}if(this.composer.close(),r.root.remove(),s.draw(),s.hasJoin&&!this.isBanned)return this.notices.
show(this.group.id,"You are no longer a member of this group. Your join may be lost.");await this.kept.setEnd(this.isBanned?"banned":"out"),this.notices.show(this.group.id,this.isBanned?"You have been\
 banned from this group.":"You are no longer a member of this group.")}handle(e){let{checks:t,group:r}=this;switch(e.kind){case"Snapshot":r.chain&&t.showChain(r.chain,r),t.showSnapshot(e.snapshot),this.
tellLoss();for(let s of e.snapshot.streams)this.open(s);for(let s of this.streams.keys())this.draw(s);for(let s of e.snapshot.disputed)this.notices.show(s,"A circle is left out: a former server showed\
 you another history of it.");break;case"Commits":this.add(e),this.draw(e.stream),ne(this.selected)&&e.stream===r.id&&this.draw(this.selected);break;case"CaughtUp":if(this.caughtUp)break;this.caughtUp=
!0,this.showUnread(),this.pending.start();break;case"Newest":this.streams.get(e.stream)?.timeline.jumpTo(e.commits);break;case"StreamRemoved":this.close(e.stream);break;case"Handoff":{t.showChain(e.chain,
r);let s=Ob(e.chain,t);s.length>0&&this.notices.show("handoff",...s);break}}}tellLoss(){let[e,t]=[au(this.group.chain),this.group.chain?.current.loss??0];t!==this.toldLoss&&(this.toldLoss=t,e!==null&&
this.notices.show("handoff",cu(e)),Ap(this.group),this.unread.askNow())}open({state:e,member:t,numbering:r}){let s=e.head.stream,o=this.streams.get(s),i=o?.numbering.parting(r)??null;if(s===this.group.
id&&(this.people.holdTo(e.edits),i!==null&&this.people.refresh(),this.people.setRow(this.context.me,t),this.channels.follow(e)),o?.timeline.member.joined===t.joined){this.setState(o,e),i!==null&&o.timeline.
keepOnly(r,i),this.streams.set(s,{...o,numbering:r});return}o?.timeline.root.remove(),this.notices.drop(s),s===this.selected&&Br();let a=async h=>{let{page:d}=await this.group.read(s,{kind:"MessagesBe\
fore",start:0n,end:h,count:KE});return this.noteVerified(d),d.filter((p,m)=>m===0||!p.isSkippable)},c=async h=>(await this.group.read(s,{kind:"From",start:h,count:1})).page[0],l=new du(t,this.context,
a,c,h=>this.markRead(h));l.root.hidden=s!==this.selected,ee("timelines").append(l.root);let f=new hu(this.group,s,this.people,()=>this.drawMembers()),u=o?.button??this.addButton(s);this.streams.set(s,
{timeline:l,roster:f,button:u,numbering:r,state:e}),s===this.selected&&this.loadMembers(),this.drawMembers()}addButton(e){if(ne(e))return this.channels.buttonOf(e);let t=new Jo(e===this.group.id?"wide":
"circle",()=>this.select(e));return ee("streams").append(t.root),t}nameOf({state:e}){return this.channels.rows.get(e.head.stream)?.name??e.settings.name}membersOf(e){return this.streams.get(ne(e)?this.
group.id:e)}loadMembers(){let e=this.membersOf(this.selected);e?.roster.load(e.state)}close(e){let t=this.streams.get(e);t&&(t.timeline.root.remove(),this.streams.delete(e),ne(e)?this.channels.draw():
(t.button.root.remove(),this.notices.show(e,"You are no longer in ",pe(t.state.settings.name),".")),this.drawMembers())}setState(e,t){let r=e.state.members!==t.members,s=e.state.settings.rules!==t.settings.
rules;e.state=t,s&&this.drawActions(),r&&e===this.membersOf(this.selected)&&this.drawMembers(),t.head.stream===this.group.id&&this.channels.follow(t),(t.head.stream===this.group.id||e===this.membersOf(
this.selected))&&e.roster.follow(t)}add({stream:e,state:t,end:r,...s}){let o=this.streams.get(e);if(!o)return;let i=[...s.commits,...s.notices].sort((a,c)=>Number(a.index-c.index));if(this.setState(o,
t),this.noteVerified(i),e===this.group.id){this.people.holdTo(t.edits),this.people.notePurges(i);let a=i.at(-1)?.entry?.content;this.isBanned=a?.kind==="Ban"&&a.user===this.context.me}o.timeline.append(
i,r),document.hidden&&this.caughtUp&&i.some(({header:a})=>a.class==="Message")&&this.drawTitle(!0)}drawTitle(e=document.hidden&&document.title.startsWith("\u25CF")){let t=this.streams.get(this.selected);
t&&(document.title=`${e?"\u25CF ":""}${Tn(this.nameOf(t))} \xB7 Guildhall`)}showUnread(){let e=this.streams.get(this.selected)?.timeline,t=this.group.markers.find(({stream:r})=>this.selected.startsWith(
r))?.next??0n;ne(this.selected)&&t===0n?e?.scrollToEnd():e?.showUnread(t>e.member.joined?t:e.member.joined+1n)}markRead(e){!this.caughtUp||document.hidden||e===this.lastRead||(this.lastRead=e,this.unread.
markRead(e),this.kept.saveSoon())}noteVerified(e){this.verifiedCommits+=e.length,this.checks.set("history","passed",`${rt(this.verifiedCommits,"commit")} and their authors`)}select(e){this.selected=e,
this.kept.setOpen(e),ne(e)&&this.group.followChannel(e),this.channels.draw(),this.liveness.isFollowing&&Br(),this.composer.show(e);for(let[t,{timeline:r}]of this.streams)r.root.hidden=t!==e;this.showUnread(),
this.loadMembers(),this.drawMembers();for(let t of this.streams.keys())this.draw(t)}drawMembers(){let e=this.membersOf(this.selected);ee("members").replaceChildren(...e?.roster.rows(e.state.members)??
[]),this.people.draw(),this.drawActions()}drawActions(){let e=t=>{let r=this.streams.get(t);return r&&{id:t,settings:r.state.settings,role:this.membersOf(t)?.roster.roleOf(this.context.me)??r.timeline.
member.role,channel:this.channels.rows.get(t)}};this.actions.draw(e(this.group.id),e(this.selected))}draw(e){let t=this.streams.get(e);if(!t)return;let{state:r}=t,o=e===this.selected&&this.lastRead?.stream===
e&&t.timeline.isFollowing?0:this.counts.get(e)??0;if(t.button.draw(this.nameOf(t),o,e===this.selected),e===this.selected){let[i,{topic:a}]=[this.nameOf(t),r.settings],c=this.channels.rows.get(e)?.is_archived?
"Archived channel":"Channel",l=e===this.group.id?"Group":ne(e)?c:"Circle";this.drawTitle(),ee("title").replaceChildren(pe(i)),ee("topic").replaceChildren(...a?[pe(a)]:[]),ee("subtitle").replaceChildren(
`${l} of ${rt((this.membersOf(e)??t).state.members,"member")}`,...a?[" \xB7 ",pe(a)]:[])}}send(e,t){if(!this.streams.get(e))throw new q("NoAccess");this.liveness.checkHistory(),this.pending.send(e,t)}};function _b(n){return Object.assign(N("input",""),{type:"checkbox",checked:n})}var $E={replaced:"Your key is replaced, and your invites have ended. Restore each device that you still have.",partial:"Y\
our home may not list all your groups. Open any that is missing by an invite."},mu=class{constructor(e){this.account=e;ee("restore").addEventListener("click",()=>this.restore()),addEventListener("stor\
age",({key:t})=>t===ls&&this.remind()),this.remind(),this.news&&Xo({news:void 0})}account;news=dn().news;get host(){return new URL(this.account.home.web).host}remind(){let{unfinished:e}=dn();ee("key-n\
ews").replaceChildren(...this.told()),ee("reminder").replaceChildren(...this.told(),...e?[this.warning(e)]:this.reminder())}told(){let e=()=>{this.news=void 0,this.remind()};return this.news?[cs($E[this.
news]," ",Xe("link",e,"OK"))]:[]}warning({groups:e,isInDoubt:t}){let r=e.flatMap(({name:o})=>["Your earlier key may still work in ",pe(o),". "]);return cs(...r,t?"Your home could not show that it list\
s all your groups. Your earlier key still works in any that this page lacks, so open those by an invite. ":"",Xe("link",()=>this.replace(),"Replace it again"))}reminder(){let[e,t]=[pn().certificate!==
null,eu()!==void 0],r=e?"Clearing this browser's data would lose your groups.":"You have no recovery phrase. A lost key is lost for good, and a thief could lock you out.",s=Xe("link",()=>this.open(),e?
"Save your recovery phrase":"Add a recovery phrase");return e&&!t?[]:[cs(r," ",s)]}open(){let e=eu();e?this.showWords(e):pn().certificate?this.replace():this.add()}add(){Gt("Add a recovery phrase",["T\
welve words will bring you back to your groups on any device, and shut a stolen one out."],"Make the phrase",async()=>{await this.account.addPhrase().finally(()=>this.remind()),this.open()})}showWords(e){
let t=N("ol","",...e.split(" ").map(s=>N("li","",s)));t.translate=!1;let r=`Write these words down in their order, with ${this.host}. Whoever has them is you.`;Gt("Your recovery phrase",[r,t],"I have \
written them down",async()=>this.confirm())}confirm(){let t=["Type the words from your copy. This browser then forgets them.",Xe("link",()=>this.open(),"Show the words again")];this.show("Check your c\
opy",t,"Check",async r=>{await this.account.confirmSaved(r)})}replace(){let e="If a device of yours is lost or stolen, this shuts every other device out of your groups, and ends your invites.",t=Xe("l\
ink",()=>this.restore(),"Replaced it on another device? Restore this one"),[{unfinished:r,gone:s=[]},o]=[dn(),_b(!1)],i=r?.isInDoubt?[en("This page lists all my groups",o)]:[],a=[...r?.groups??[],...s].
map(f=>({...f,box:_b(s.includes(f))})),c=a.map(({name:f,box:u})=>N("label","",N("span","",pe(f)," is gone for good"),u)),l=()=>a.filter(({box:f})=>f.checked).map(({id:f})=>f);this.show("Replace your k\
ey",[e,t,...i,...c],"Replace my key",f=>this.account.replaceKey(f,o.checked,l()).finally(()=>this.account.isReplacing&&location.reload()))}restore(){let e=`If ${this.host} is your home, the phrase bri\
ngs back your key and your groups.`;this.show("Restore from your phrase",[e],"Restore",async t=>{await this.account.restore(t),location.reload()})}show(e,t,r,s){let o={rows:3,required:!0,spellcheck:!1,
autocomplete:"off",autocapitalize:"off"},i=Object.assign(N("textarea",""),o);Gt(e,[...t,en("Recovery phrase",i)],r,()=>s(i.value).finally(()=>this.remind()))}};function Hp(n,e,t){let[r,s]=[pn().public,Yo()||"You"],o=N("strong","",pe(s));o.dataset.key=r;let i=N("small","",Ir(r)," on ",pe(n.name));ee("me").replaceChildren($f(r,s),N("span","",o,i)),ee("me").hidden=
!1,ee("me").onclick=()=>{if(!t)return e.open();let a=as(Object.assign(N("input",""),{value:o.textContent})),c=[en("Your name in this group",a),Xe("link",()=>e.open(),"Your key")];Gt("Your account",c,"\
Save",async()=>{a.value.trim()!==o.textContent&&await t.setName(a.value.trim()),Ea(a.value.trim()),o.replaceChildren(pe(a.value.trim()))})}}var Bb={mode:"Messages",screen:Np,newestFirst:!0},ir=new Vf;async function WE(){let n=await fetch("v1/server").catch(()=>null);if(n?.status===404)throw new Error("this copy of the page names no home: \
it lacks the file v1/server");let e=n?.ok&&await n.json().catch(()=>null);if(!e)throw new re([]);return{...e,web:e.web??new URL(".",location.href).href}}async function Hb(n,e,t,r){let s=n.client(Yo()),
o=await or.open(s,t,r),{group:i}=o;i.clearCursors(),ir.set("invite","passed",Ir(t),r?" from your invite":" from your last visit");let a=async()=>(ir.set("chain","running","Asking your home"),await n.registerUnlessSilent(
s).catch(async l=>{if(!Lp(l)||!await VE(n,s))throw l}),ir.set("snapshot","running",r?"Joining":"Resuming"),(r?i.join(r,Bb):i.resume(Bb)).finally(()=>i.chain&&ir.showChain(i.chain,i)));try{let c=await Ut(
a,l=>We(l instanceof Yt?l:"this group cannot be reached. The page keeps trying",...GE(i)));Br(),mb(),o.name=c.snapshot.streams[0]?.state.settings.name,Yo()||Ea(c.snapshot.streams[0]?.member.profile.name??
""),await o.setEnd(null),n.list(s,i).catch(()=>{}),history.replaceState(null,"",`#${t}`),ee("welcome").hidden=!0,Hp(n.home,e,i),await new pu(o,s,n,ir).follow(c)}catch(c){if(n.isReplacing)return;if(c instanceof
ze&&await o.save(),r||!(c instanceof q&&c.refusal==="NoAccess"))throw c;if(o.end==="banned")throw new q("Banned");let[l,f]=[new Zo(i,()=>o.save()),au(i.chain)];throw l.hasJoin&&f?new gu(l,f):(await o.
setEnd("out"),c)}}var gu=class extends q{constructor(t,r){super("NoAccess");this.lost=t;this.copied=r}lost;copied;show(){this.lost.draw(),We("you are not a member here",` ${cu(this.copied)}`),ee("grou\
ps").before(this.lost.root)}};function GE({outbox:n}){let e=n.items().flatMap(({status:t,content:r})=>t==="Waiting"&&r?[r]:[]);return e.length>0?[" Waiting to be sent: ",...Tp(e)]:[]}function VE(n,e){
let t=Object.assign(N("input",""),{required:!0,autocomplete:"off",autocapitalize:"off",spellcheck:!1}),r=N("div","",pe(n.home.name)," takes new users only with a token from its operator.");return Gt("\
You need a token",[r,en("Registration token",t)],"Register",()=>n.register(e,t.value.trim()))}function Pb(n){ir.failRunning(),ee("hall").hidden||ir.set("tail","failed","Stopped"),We(n)}function Nb(n,e,t){
let r=ee("invite"),s=as(ee("name")),o=ee("join-button");ee("welcome").hidden=!1,s.value=Yo();let i=us().filter(({end:l})=>!l);new Qo(n.client(),n.home.web,ee("groups")).start(),i.length>0&&(ee("greeti\
ng").textContent="Welcome back"),ee("join").addEventListener("submit",async l=>{l.preventDefault(),Br(),o.disabled=!0;try{let f=Yr(r.value);Ea(s.value.trim()),await Hb(n,e,f.group,f)}catch(f){ee("invi\
te-field").hidden=!1,Pb(f)}o.disabled=!1});let a=()=>{s.disabled=i.some(({id:l})=>l===zE(r.value)),ee("name-field").hidden=s.disabled};if(r.addEventListener("input",a),!t)return;if(/^[0-9a-f]{64}$/.test(
t))throw new Error("this browser does not know that group. Restore from your phrase, or join by an invite");ir.set("invite","running");let c=Yr(t);ir.set("invite","passed",Ir(c.group)," from your invi\
te"),r.value=t,a(),ee("invite-field").hidden=!0,ee("greeting").textContent=s.disabled?"You are in this group already":"You are invited",(s.disabled?o:s).focus()}function zE(n){try{return Yr(n).group}catch{
return null}}function XE(){return location.hash.slice(1).replace(/%([0-9a-f]{2})/gi,(n,e)=>String.fromCharCode(Number.parseInt(e,16)))}async function YE(){if(top!==self)throw new Error("this page does\
 not run inside another");addEventListener("hashchange",()=>location.reload()),addEventListener("unhandledrejection",({reason:r})=>We(r)),Qx(),await fb(),await wb(),xb();let n=new Qf(await Ut(WE,()=>We(
"this site cannot be reached. The page keeps trying")));Br();let[e,t]=[new mu(n),XE()];if(Hp(n.home,e),!fs(t))return Nb(n,e,t);try{await Hb(n,e,t,null)}catch(r){if(!(r instanceof q&&ee("hall").hidden))
throw r;ir.set("snapshot","waiting","Refused"),r instanceof gu?r.show():We(r),Nb(n,e,"")}}YE().catch(Pb);
/*! Bundled license information:

@noble/curves/utils.js:
@noble/curves/abstract/modular.js:
@noble/curves/abstract/curve.js:
@noble/curves/abstract/edwards.js:
@noble/curves/abstract/montgomery.js:
@noble/curves/ed25519.js:
  (*! noble-curves - MIT License (c) 2022 Paul Miller (paulmillr.com) *)

@noble/ciphers/utils.js:
  (*! noble-ciphers - MIT License (c) 2023 Paul Miller (paulmillr.com) *)

@scure/bip39/index.js:
  (*! scure-bip39 - MIT License (c) 2022 Patricio Palladino, Paul Miller (paulmillr.com) *)

@scure/base/index.js:
  (*! scure-base - MIT License (c) 2022 Paul Miller (paulmillr.com) *)
*/
