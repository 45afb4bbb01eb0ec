var by=r=>r/2**32|0,vy=r=>r>>>0;function rh(r,e,t,n){let s=by(t),o=vy(t);r.setUint32(e,n?o:s,n),r.setUint32(e+4,n?s:o,n)}function Ui(r){return r instanceof Uint8Array||ArrayBuffer.isView(r)&&r.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in r&&r.BYTES_PER_ELEMENT===1}var Di=r=>r?`"${r}" `:"";function qr(r,e=""){if(typeof r!="number")throw new TypeError(Di(e)+"expected number, got "+typeof r);if(!Number.isSafeInteger(r)||r<0)throw new RangeError(Di(e)+"expected integer >= 0, got "+r);return r}function sh(r,e=""){if(typeof r!="boolean")throw new TypeError(Di(e)+"expected boolean, got type="+typeof r);return r}function rr(r,e,t=""){if(Ui(r)&&(e===void 0||r.length===e))return r;e!==void 0&&qr(
e,"length");let n=Ui(r),s=e!==void 0?` of length ${e}`:"",o=n?`length=${r.length}`:`type=${typeof r}`,i=Di(t)+"expected Uint8Array"+s+", got "+o;throw n?new RangeError(i):new TypeError(i)}function gl(r,e=!0){if(e!==!0&&e!==!1)throw new TypeError('"checkFinished" expected boolean, got type='+typeof e);if(r.destroyed)throw new Error("hash was destroyed");if(e&&r.finished)throw new Error(
"digest() was already called")}function oh(r,e){rr(r,void 0,"output");let t=e.outputLen;if(!(r.length>=t))throw new RangeError('"output" expected length >= '+t)}function Fi(...r){for(let e=0;e<r.length;e++)r[e].fill(0)}function wl(r){return new DataView(r.buffer,r.byteOffset,r.byteLength)}var ih=typeof Uint8Array.from([]).toHex=="function"&&typeof Uint8Array.fromHex=="function",ky=Array.from({length:256},(r,e)=>e.toString(16).padStart(2,"0"));function Ze(r){if(rr(r),ih)return r.toHex();
let e=[],t="";for(let n of r)e.push(ky[n]),e.length===4096&&(t+=e.join(""),e.length=0);return t+e.join("")}function nh(r){return r>=48&&r<=57?r-48:r>=65&&r<=70?r-55:r>=97&&r<=102?r-87:void 0}function $e(r){
if(typeof r!="string")throw new TypeError("hex string expected, got "+typeof r);if(ih)try{return Uint8Array.fromHex(r)}catch(s){throw s instanceof SyntaxError?new RangeError(s.message):s}let e=r.length,
t=e/2;if(e%2)throw new RangeError("hex string expected, got unpadded hex of length "+e);let n=new Uint8Array(t);for(let s=0,o=0;s<t;s++,o+=2){let i=nh(r.charCodeAt(o)),a=nh(r.charCodeAt(o+1));if(i===void 0||
a===void 0){let c=r[o]+r[o+1];throw new RangeError('hex string expected, got non-hex character "'+c+'" at index '+o)}n[s]=i*16+a}return n}function Kt(...r){let e=0;for(let n=0;n<r.length;n++){let s=r[n];rr(s),e+=s.length}let t=new Uint8Array(e);for(let n=0,s=0;n<r.length;n++){let o=r[n];t.set(o,s),s+=o.length}return t}function yl(r,e,t,n=!1){let s=Uint8Array.prototype,o=Object.getPrototypeOf,i=ArrayBuffer.isView,a=Object.prototype.hasOwnProperty,c=Object.getOwnPropertyDescriptor(o(s),Symbol.toStringTag).get;return Object.
freeze(Object.assign((l,u)=>n&&u!==void 0||!i(l)||o(l)!==s||c.call(l)!=="Uint8Array"||a.call(l,"length")||a.call(l,"buffer")||a.call(l,"byteOffset")||a.call(l,"byteLength")||l.length>e?r(l,u):t(l,l.length),
r))}function Sy(r,e,t){let n=e(void 0);return r.outputLen=n.outputLen,r.blockLen=n.blockLen,r.canXOF=n.canXOF,r.create=s=>e(s),t&&Object.assign(r,t),Object.freeze(r)}function xl(r,e){return Sy((n,s)=>{
let o=r(s);try{return o.update(n).digest()}catch(i){throw o.destroy(),i}},r,e)}function Ts(r=32){qr(r,"bytesLength");let e=typeof globalThis=="object"?globalThis.crypto:null;if(typeof e?.getRandomValues!="function")throw new Error("crypto.getRandomValues must be defined");if(r>65536)
throw new RangeError(`"bytesLength" expected <= 65536, got ${r}`);return e.getRandomValues(new Uint8Array(r))}var bl=r=>({oid:Uint8Array.from([6,9,96,134,72,1,101,3,4,2,r])});var go=class{blockLen;outputLen;canXOF=!1;padOffset;isLE;buffer;view;finished=!1;length=0;pos=0;destroyed=!1;constructor(e,t,n,s){qr(e,"blockLen"),qr(t,"outputLen"),qr(n,"padOffset"),sh(s,"isLE"),this.
blockLen=e,this.outputLen=t,this.padOffset=n,this.isLE=s,this.buffer=new Uint8Array(e),this.view=wl(this.buffer)}update(e){gl(this),rr(e);let{view:t,buffer:n,blockLen:s}=this,o=e.length,i=!1;for(let a=0;a<
o;){let c=Math.min(s-this.pos,o-a);if(c===s){if(o-a<2*s&&e.byteLength-a>=s){n.set(o===s?e:e.subarray(a,a+s)),this.process(t,0),n.fill(0),a+=s,i=!0;continue}let f=wl(e);for(;s<=o-a;a+=s)this.process(f,
a);i=!0;continue}n.set(a===0&&c===o?e:e.subarray(a,a+c),this.pos),this.pos+=c,a+=c,this.pos===s&&(this.process(t,0),this.pos=0,i=!0)}return this.length+=e.length,i&&this.roundClean(),this}digestInto(e){
gl(this),oh(e,this),this.finished=!0;let{buffer:t,view:n,blockLen:s,isLE:o}=this,{pos:i}=this;t[i++]=128,t.fill(0,i),this.padOffset>s-i&&(this.process(n,0),t.fill(0)),rh(n,s-8,this.length*8,o),this.process(
n,0),this.roundClean();let a=this.outputLen,c=a/4,f=this.get();if(a%4||c>f.length)throw new Error("invalid outputLen");for(let l=0,u=0;l<c;l++,u+=4){let d=f[l];o?(e[u]=d,e[u+1]=d>>>8,e[u+2]=d>>>16,e[u+
3]=d>>>24):(e[u]=d>>>24,e[u+1]=d>>>16,e[u+2]=d>>>8,e[u+3]=d)}}digest(){let{buffer:e,outputLen:t}=this;this.digestInto(e);let n=e.slice(0,t);return this.destroy(),n}_cloneIntoMeta(e){let{buffer:t,length:n,
finished:s,destroyed:o,pos:i}=this;return e.destroyed=o,e.finished=s,e.length=n,e.pos=i,i&&e.buffer.set(t),e}clone(){return this._cloneInto()}};function vl(r,e,t){let n=0;for(let s=2,o=0;o<r.length;s++){
let i=2;for(;s%i;)i++;if(i===s){let a=e(s)%1*4294967296|0;r[o++]=a,n=(n<<5)-n+a|0}}if(n!==t)throw new Error("invalid SHA2 constants");return r}var kl=vl(new Uint32Array(8),Math.sqrt,-1516613119);var Sl=Uint32Array.from([1779033703,4089235720,3144134277,2227873595,1013904242,4271175723,2773480762,1595750129,1359893119,2917565137,2600822924,725511199,528734635,4215389547,1541459225,327033209]);var ah=vl(new Int32Array(64),Math.cbrt,-366505483),qi=new Int32Array(new ArrayBuffer(64)),El=!1;function lh(r,e,t){r[e]=t>>>24,r[e+1]=t>>>16,r[e+2]=t>>>8,r[e+3]=t}var Ey=new Int32Array(8);function uh(r,e){
let t=r[0],n=r[1],s=r[2],o=r[3],i=r[4],a=r[5],c=r[6],f=r[7],l=0,u=0;for(let d=0;d<64;d+=2){let h=d&15,p=e[h];if(d>=16){let y=e[h+1&15],w=e[h+14&15];p=(p+((y>>>7|y<<25)^(y>>>18|y<<14)^y>>>3)|0)+(e[h+9&
15]+((w>>>17|w<<15)^(w>>>19|w<<13)^w>>>10)|0)|0,e[h]=p}l=((f+ah[d]|0)+p|0)+(c^i&(a^c))|0,l=l+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&n^s&(t^n))|
0,f=c,c=a,a=i,i=o+l|0,o=s,s=n,n=t,t=l+u|0;let m=d+1&15,g=e[m];if(d>=16){let y=e[m+1&15],w=e[m+14&15];g=(g+((y>>>7|y<<25)^(y>>>18|y<<14)^y>>>3)|0)+(e[m+9&15]+((w>>>17|w<<15)^(w>>>19|w<<13)^w>>>10)|0)|0,
e[m]=g}l=((f+ah[d+1]|0)+g|0)+(c^i&(a^c))|0,l=l+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&n^s&(t^n))|0,f=c,c=a,a=i,i=o+l|0,o=s,s=n,n=t,t=l+u|0}r[0]=
t+r[0]|0,r[1]=n+r[1]|0,r[2]=s+r[2]|0,r[3]=o+r[3]|0,r[4]=i+r[4]|0,r[5]=a+r[5]|0,r[6]=c+r[6]|0,r[7]=f+r[7]|0}function Ay(r,e,t,n,s,o){o.set(t);for(let a=0;;a+=64){let c=Math.min(64,Math.max(0,e-a)),f=0;
for(;f+4<=c;f+=4){let h=a+f;s[f>>>2]=r[h]<<24|r[h+1]<<16|r[h+2]<<8|r[h+3]}for(let h=f>>>2;h<16;h++)s[h]=0;let l=0,u=24;for(;f<c;f++,u-=8)l|=r[a+f]<<u;e>=a&&c<64&&(s[f>>>2]=l|128<<u);let d=e-a<56;if(d&&
(s[15]=e*8),uh(o,s),d)break}let i=new Uint8Array(n);for(let a=0;a<n;a+=4)lh(i,a,o[a>>>2]);return i}function Oy(r,e,t,n){let s=!El,o=s?qi:new Int32Array(16),i=s?Ey:new Int32Array(8);s&&(El=!0);try{return Ay(
r,e,t,n,o,i)}finally{for(let a=0;a<16;a++)o[a]=0;for(let a=0;a<8;a++)i[a]=0;s&&(El=!1)}}function My(r,e){let t=r.outputLen;return yl(r,119,(n,s)=>Oy(n,s,e,t))}var Ol=class extends go{S;constructor(e,t){
super(64,e,8,!1);let n=new Int32Array(8);n.set(t),this.S=n}get(){return this.S}_cloneInto(e){return(e||=new this.constructor).S.set(this.S),this._cloneIntoMeta(e)}process(e,t){for(let n=0;n<16;n++,t+=
4)qi[n]=e.getInt32(t,!1);uh(this.S,qi)}roundClean(){for(let e=0;e<16;e++)qi[e]=0}destroy(){this.destroyed=!0,this.buffer.fill(0);for(let e=0;e<8;e++)this.S[e]=0}},Ml=class extends Ol{constructor(){super(
32,kl)}};var ch=(()=>{let r=new Uint32Array(160),e=BigInt,t=e(2),n=e(3),s=e(2**32);for(let o=2,i=0;i<160;o++){let a=2;for(;o%a;)a++;if(a<o)continue;let c=e(o)<<e(192),f=e(Math.ceil(Math.cbrt(o)*2**40))<<e(24),
l;do l=f,f=(t*l+c/(l*l))/n;while(f<l);r[i++]=Number(l/s),r[i++]=Number(l%s)}return r})(),ji=new Uint32Array(16),Ki=new Uint32Array(16),Ry=new Int32Array(16),Al=!1;function dh(r,e,t){let n=r[0]|0,s=r[1]|
0,o=r[2]|0,i=r[3]|0,a=r[4]|0,c=r[5]|0,f=r[6]|0,l=r[7]|0,u=r[8]|0,d=r[9]|0,h=r[10]|0,p=r[11]|0,m=r[12]|0,g=r[13]|0,y=r[14]|0,w=r[15]|0;for(let v=0;v<80;v++){let A=v&15;if(v>=16){let O=e[A+1&15],H=t[A+1&
15],D=e[A+14&15],Z=t[A+14&15],oe=O>>>1^H<<31^O>>>8^H<<24^O>>>7,ie=O<<31^H>>>1^O<<24^H>>>8^O<<25^H>>>7,ne=D>>>19^Z<<13^D<<3^Z>>>29^D>>>6,ve=D<<13^Z>>>19^D>>>29^Z<<3^D<<26^Z>>>6,He=t[A+9&15]+t[A]+(ie>>>
0)+(ve>>>0);e[A]=e[A+9&15]+e[A]+oe+ne+(He/2**32|0),t[A]=He}let R=u>>>14^d<<18^u>>>18^d<<14^u<<23^d>>>9,U=u<<18^d>>>14^u<<14^d>>>18^u>>>9^d<<23,L=(w>>>0)+ch[2*v+1]+t[A]+((g^d&(p^g))>>>0)+(U>>>0),J=y+ch[2*
v]+e[A]+(m^u&(h^m))+R,j=n>>>28^s<<4^n<<30^s>>>2^n<<25^s>>>7,q=n<<4^s>>>28^n>>>2^s<<30^n>>>7^s<<25,Q=n&o^a&(n^o),K=s&i^c&(s^i);y=m,w=g,m=h,g=p,h=u,p=d;let $=(l>>>0)+L;u=f+J+($/2**32|0)|0,d=$|0,f=a,l=c,
a=o,c=i,o=n,i=s;let W=L+(q>>>0)+(K>>>0);n=J+j+Q+(W/2**32|0)|0,s=W|0}let k=(r[1]>>>0)+(s>>>0);r[0]+=n+(k/2**32|0),r[1]=k,k=(r[3]>>>0)+(i>>>0),r[2]+=o+(k/2**32|0),r[3]=k,k=(r[5]>>>0)+(c>>>0),r[4]+=a+(k/
2**32|0),r[5]=k,k=(r[7]>>>0)+(l>>>0),r[6]+=f+(k/2**32|0),r[7]=k,k=(r[9]>>>0)+(d>>>0),r[8]+=u+(k/2**32|0),r[9]=k,k=(r[11]>>>0)+(p>>>0),r[10]+=h+(k/2**32|0),r[11]=k,k=(r[13]>>>0)+(g>>>0),r[12]+=m+(k/2**
32|0),r[13]=k,k=(r[15]>>>0)+(w>>>0),r[14]+=y+(k/2**32|0),r[15]=k}function fh(r,e,t){if(t+4<=e)return r[t]<<24|r[t+1]<<16|r[t+2]<<8|r[t+3];let n=0;for(let s=0;s<4&&t+s<=e;s++)n|=(t+s<e?r[t+s]:128)<<24-
8*s;return n}function Ty(r,e,t,n,s,o,i){s.set(t);let a=e<112?128:256;for(let f=0;f<a;f+=128){for(let l=0;l<16;l++)o[l]=fh(r,e,f+l*8),i[l]=fh(r,e,f+l*8+4);f+128===a&&(i[15]=e*8),dh(s,o,i)}let c=new Uint8Array(
n);for(let f=0;f<n;f+=4)lh(c,f,s[f>>>2]);return c}function Ly(r,e,t,n){let s=!Al,o=s?Ry:new Int32Array(16),i=s?ji:new Uint32Array(16),a=s?Ki:new Uint32Array(16);s&&(Al=!0);try{return Ty(r,e,t,n,o,i,a)}finally{
Fi(o,i,a),s&&(Al=!1)}}function Iy(r,e){let t=r.outputLen;return yl(r,239,(n,s)=>Ly(n,s,e,t))}var Rl=class extends go{S;constructor(e,t){super(128,e,16,!1),this.S=new Int32Array(t)}get(){return this.S}_cloneInto(e){
return(e||=new this.constructor).S.set(this.S),this._cloneIntoMeta(e)}process(e,t){for(let n=0;n<16;n++,t+=8)ji[n]=e.getUint32(t),Ki[n]=e.getUint32(t+4);dh(this.S,ji,Ki)}roundClean(){Fi(ji,Ki)}destroy(){
this.destroyed=!0,Fi(this.buffer,this.S)}},Tl=class extends Rl{constructor(){super(64,Sl)}};var $i=My(xl(()=>new Ml,bl(1)),kl);var Ll=Iy(xl(()=>new Tl,bl(3)),Sl);var Le=class extends Error{failure;name="Lie";constructor(e){super(`a server's answer failed the check "${e}"`),this.failure=e}};function x(r,e){if(!r)throw new Le(e)}var Il=Array.from("0123456789abcdef",r=>r.charCodeAt(0)),hh=Int8Array.from({length:128},(r,e)=>Il.indexOf(e)),_y=54e4,nr=class{bytes;offset=0;items=0;constructor(e){this.bytes=e}count(e){let t=this.length(
e);return this.items+=t,x(this.items<=_y+this.bytes.length/32,"Malformed"),t}get left(){return this.bytes.length-this.offset}skip(e){return x(e<=this.left,"Malformed"),this.offset+=e,this.offset-e}take(e){
return this.bytes.subarray(this.skip(e),this.offset)}hex(e){let t=[];for(let n=this.skip(e);n<this.offset;n++){let s=this.bytes[n];t.push(Il[s>>4],Il[s&15])}return String.fromCharCode(...t)}number(e){
let t=0;for(let n=this.skip(e),s=this.offset-1;s>=n;s--)t=t*256+this.bytes[s];return t}length(e=2**31-1){let t=0;for(let n=0;n<5;n++){let s=this.number(1);if(t+=(s&127)*128**n,s<128)return x((s>0||n===
0)&&t<=e&&t<=this.left,"Malformed"),t}throw new Le("Malformed")}},wo=class{buffer=new Uint8Array(64);size=0;grow(e){if(this.size+e>this.buffer.length){let t=new Uint8Array(2*(this.size+e));t.set(this.
buffer),this.buffer=t}return this.size+=e,this.size-e}put(e){let t=this.grow(e.length);this.buffer.set(e,t)}hex(e){let t=this.grow(e.length/2),{buffer:n}=this;for(let s=t,o=0;o<e.length;s++,o+=2){let i=(hh[e.
charCodeAt(o)]??-1)<<4|(hh[e.charCodeAt(o+1)]??-1);if(i<0)throw new RangeError("expected lower-case hexadecimal digits");n[s]=i}}text(e){let t=/^[ -~]{0,64}$/.test(e)?null:br(e);if(this.length((t??e).
length),t)this.put(t);else for(let n=0;n<e.length;n++)this.number(1,e.charCodeAt(n))}number(e,t){if(!Number.isInteger(t)||t<0||t>=256**e)throw new RangeError(`${t} does not fit in ${e} bytes`);for(let n=this.
grow(e),s=t;n<this.size;n++,s>>>=8)this.buffer[n]=s}length(e){let t=e;for(;t>=128;t>>>=7)this.number(1,t&127|128);this.number(1,t)}clear(){this.size=0}finish(){return this.buffer.subarray(0,this.size)}};
function se(r,e){let t=new wo;return r.write(t,e),t.finish()}function Ie(r,e){let t=new nr(e),n=r.read(t);return x(t.left===0,"Malformed"),n}function ph(r,e){let t=new nr(e),n=r.read(t),s=new Map;for(let o=-1;t.left>0;){let i=t.number(1);x(i>o,"Malformed"),s.set(i,t.take(t.length())),o=i}return{value:n,additions:s}}function mh(r){return{read:e=>e.
number(r),write:(e,t)=>e.number(r,t)}}var gt=mh(1),I=mh(4),_={read:r=>BigInt(r.number(4))+(BigInt(r.number(4))<<32n),write(r,e){r.number(4,Number(e&0xffffffffn)),r.number(4,Number(e>>32n))}};function wt(...r){
return{read(e){let t=r[e.number(1)];return x(t!==void 0,"Malformed"),t},write(e,t){let n=r.indexOf(t);if(n<0)throw new RangeError(`${String(t)} is not one of ${r.join(", ")}`);e.number(1,n)}}}var Ue=wt(
!1,!0),st={read:r=>new Uint8Array(r.take(r.length())),write(r,e){r.length(e.length),r.put(e)}},Cy=new TextDecoder("utf-8",{fatal:!0,ignoreBOM:!0}),By=new TextEncoder;function br(r){return By.encode(r)}
var xe={read(r){try{return Cy.decode(r.take(r.length()))}catch{throw new Le("Malformed")}},write:(r,e)=>r.text(e)};function un(r){return{read:e=>e.hex(r),write(e,t){if(t.length!==2*r)throw new RangeError(
`expected ${2*r} hexadecimal digits`);e.hex(t)}}}function B(r){return{read:e=>Ue.read(e)?r.read(e):null,write(e,t){Ue.write(e,t!==null),t!==null&&r.write(e,t)}}}function T(r,e){return{read(t){let n=[];
for(let s=t.count(e);s>0;s--)n.push(r.read(t));return n},write(t,n){t.length(n.length);for(let s of n)r.write(t,s)}}}function le(r,e){return{read:t=>[r.read(t),e.read(t)],write(t,n){r.write(t,n[0]),e.
write(t,n[1])}}}function gh(r,e){let t=T(le(xe,r),e),n=([s])=>Ze(se(xe,s));return{read(s){let o=t.read(s),i=o.map(n);return x(i.every((a,c)=>(i[c-1]??"")<a),"Malformed"),new Map(o)},write:(s,o)=>t.write(
s,[...o].sort((i,a)=>n(i)<n(a)?-1:1))}}function M(r){let e=Object.entries(r).map(([t,n])=>({name:t,field:n}));return{read(t){let n={};for(let{name:s,field:o}of e)n[s]=o.read(t);return n},write(t,n){for(let{
name:s,field:o}of e)o.write(t,n[s])}}}function Wi(r,e){return{read:t=>Object.assign(r.read(t),e.read(t)),write(t,n){r.write(t,n),e.write(t,n)}}}function dn(r,e){let[t,n]=[wt(0,1,2),B(r)];return{read(s){
let o=t.read(s);return o===2?[n.read(s),e.read(s)]:[o===1?r.read(s):null,void 0]},write(s,[o,i]){i!==void 0&&t.write(s,2),n.write(s,o),i!==void 0&&e.write(s,i)}}}function hn(r,e,t){return{read:n=>e(r.
read(n)),write:(n,s)=>r.write(n,t(s))}}var yo={value:wt()};function ue(r){let e=Object.entries(r).map(([n,s])=>({kind:n,body:M(s)})),t=wt(...e);return{read(n){let{kind:s,body:o}=t.read(n);return{kind:s,
...o.read(n)}},write(n,s){let o=e.find(({kind:i})=>i===s.kind);if(!o)throw new RangeError(`unknown kind ${String(s.kind)}`);t.write(n,o),o.body.write(n,s)}}}var Ls=3,vr=1,wh=2,ot=3,pn=1,xo=5,S=un(32),C=un(32),qe=un(64),it=un(16),be="00".repeat(32);function ce(r){return M({value:r,signature:qe})}var _l=wt("Member","Moderator","Owner"),bo=wt("SinceJoin","Fu\
ll"),zi=M({name:xe,home:B(C)}),Cl=ue({Salt:{value:it},Hash:{value:S}}),Gi=M({position:_,cover:Cl}),Bl=un(16),Ny=ue({Homeless:{},Home:{home:C},Demoted:{home:B(C),demoted:_},Named:{home:B(C),demoted:B(_),
naming:Gi},Keyed:{home:B(C),demoted:B(_),naming:B(Gi),recovery:Bl,number:I}}),kr=hn(M({role:_l,joined:_,joined_at:I,floor:_,name:xe,end:Ny}),({role:r,joined:e,joined_at:t,floor:n,name:s,end:o})=>{let i={
name:s,home:"home"in o?o.home:null},[a,c]=["demoted"in o?o.demoted:null,"naming"in o?o.naming:null],f=o.kind==="Keyed"?{recovery:o.recovery,number:o.number}:{recovery:null,number:0};return{role:r,joined:e,
joined_at:t,floor:n,profile:i,demoted:a,naming:c,keys:f}},({role:r,joined:e,joined_at:t,floor:n,profile:{name:s,home:o},demoted:i,naming:a,keys:{recovery:c,number:f}})=>{let l=u=>({role:r,joined:e,joined_at:t,
floor:n,name:s,end:u});return l(c?{kind:"Keyed",home:o,demoted:i,naming:a,recovery:c,number:f}:a?{kind:"Named",home:o,demoted:i,naming:a}:i!==null?{kind:"Demoted",home:o,demoted:i}:o===null?{kind:"Hom\
eless"}:{kind:"Home",home:o})}),yh=M({expires:I,uses:B(I)}),Hy=M({maker:C,position:_,use:ue({Link:{},Offer:{},Gated:{gate:M({is_paused:Ue,per_minute:B(I)})}})}),Vi=hn(M({expires:I,end:dn(I,Hy)}),({expires:r,
end:[e,t]})=>({expires:r,uses:e,origin:t?{maker:t.maker,position:t.position,is_offer:t.use.kind==="Offer"}:null,gate:t?.use.kind==="Gated"?t.use.gate:{is_paused:!1,per_minute:null}}),({expires:r,uses:e,
origin:t,gate:n})=>{let s={kind:t?.is_offer?"Offer":"Link"},o=n.is_paused||n.per_minute!==null?{kind:"Gated",gate:n}:s;return{expires:r,end:[e,t?{...t,use:o}:void 0]}}),Nl=M({user:C,time:I}),Py=M({read_only:Ue,
slow_s:I,no_circles:Ue,guarded:Ue,heir:B(C),closed:Ue}),Hl={read_only:!1,slow_s:0,no_circles:!1,guarded:!1,heir:null,closed:!1},Xi=hn(M({name:xe,topic:xe,full_since:B(_),retention_s:B(I),keys_open:Ue,
keys:gh(st,128),end:dn(_,dn(Nl,M({losses:T(_,1024),namings:le(B(Gi),B(Gi)),rules:Py})))}),({end:[r,e],...t})=>({...t,seal:r,format:e===void 0?vr:e[1]===void 0?wh:ot,closed:e?.[0]??null,losses:e?.[1]?.
losses??[],namings:e?.[1]?.namings??[null,null],rules:e?.[1]?.rules??Hl}),({seal:r,format:e,closed:t,losses:n,namings:s,rules:o,...i})=>{let a=[t,e>wh?{losses:n,namings:s,rules:o}:void 0];return{...i,
end:[r,e>vr?a:void 0]}}),qn=M({settings:S,roster:S,members:_,bans:S,invites:S}),vo=ue({Settings:{value:S},Roster:{root:S,members:_},Bans:{value:S},Invites:{value:S}});function ko(r){return ue({Empty:{},
Leaf:{key:C,value:r},Branch:{},Pruned:{value:S}})}var Is=M({version:gt,owner:C,server:C,salt:it}),_s=M({version:gt,group:S,previous:S,tenure:I,server:C}),Yi=M({order:ce(_s),key:C}),Cs=M({version:gt,group:S,previous:S,owner:C}),Uy=M({shared:I,records:st,
owner:C,owner_key:C,has_standing_order:Ue}),Dy=M({shared:I,records:st}),Fy=M({left:T(S),carried:T(Dy),owner:C,owner_keys:T(C),keeps_standing_order:Ue}),So=hn(M({version:gt,group:S,after:S,server:C,rest:dn(
Uy,Fy)}),({rest:[r,e],...t})=>({...t,overrules:r,settles:e??null}),({overrules:r,settles:e,...t})=>({...t,rest:[r,e??void 0]})),Pl=M({version:gt,group:S,previous:S,tenure:I,server:C,key:C,number:I,copied:I,
order:B(ce(So)),entrustment:B(qe)}),qy=ue({StandingOrder:{value:Ue},Standby:{value:B(C)},OwnerKey:{value:C}}),mn=M({version:gt,group:S,previous:S,change:qy}),yt=ue({Genesis:{charter:ce(Is),key:C,signature:qe},
Handoff:{succession:ce(Yi),release:qe},Owner:{change:ce(Cs),witness:qe},Loss:{value:Pl,signature:qe},Amendment:{amendment:ce(mn),consent:B(qe),witness:qe}}),We=M({server:C,addresses:T(xe,8)}),Zi=M({hint:We,
serial:_,name:xe,web:B(xe)}),xh=ue({Card:{value:ce(Zi)},Hint:{value:We}}),Ct=M({skipped:I,records:T(yt),card:B(ce(Zi))});var $t=M({recovery:C,appointment:qe,number:I,key:C,signature:qe}),bh=ue({First:{},Appointing:{value:Bl},Certified:{value:$t}}),Ul=ue({First:{value:S},Group:{id:S,hints:T(We)},Handle:{value:xe},Home:{value:We}}),
Ji=M({number:B(I),bytes:st}),Dl=M({version:_,bytes:st}),vh=ue({Unlisted:{},Restored:{value:I}}),Qi=hn(M({user:C,certificate:$t,notes:T(Ji),groups:T(S),end:dn(Dl,le(B(vh),B(qe)))}),({end:[r,e],...t})=>({
...t,markers:r,gap:e?.[0]??null,residence:e?.[1]??null}),({markers:r,gap:e,residence:t,...n})=>({...n,end:[r,e||t?[e,t]:void 0]})),ea=M({home:C,vault:Qi}),ta=M({home:C,over:S,vault:Qi}),kh=M({notes:T(
Ji),gap:B(vh)}),Sh=M({user:C,home:C}),ra=M({home:C,recovery:C}),na=M({user:C,home:C,handle:xe,place:_});var jy=ue({ReadOnly:{value:Ue},SlowS:{value:I},NoCircles:{value:Ue},Guarded:{value:Ue},Heir:{value:B(C)},Closed:{value:Ue}}),Ky=ue({Name:{value:xe},Topic:{value:xe},History:{value:bo},RetentionS:{value:B(
I)},KeysOpen:{value:Ue},Key:{name:xe,value:B(st)},Rule:{value:jy}}),dr=ue({Message:{content_type:xe,body:st},Create:{name:xe,history:bo,profile:zi},Join:{invite:C,proof:qe,profile:zi},Add:{user:C},Leave:{},
Kick:{user:C},Ban:{user:C},Unban:{user:C},SetRole:{user:C,role:_l},SetProfile:{value:zi},Set:{value:Ky},Invite:{key:C,terms:yh},Revoke:{key:C},Retract:{position:_,salt_hash:S},Purge:{ranges:T(M({start:_,
end:_}))},PassOwnership:{user:C,record:B(ce(Cs))},Removal:{user:C},Expire:{before:_,retention_s:I},Seal:{position:_,previous:S,server:C},HandoffAborted:{server:C},Upgrade:{},Offer:{user:C},Accept:{},Decline:{},
Close:{value:Nl},Home:{home:C,contacts:T(xh,4)},SetName:{value:xe},SetHome:{value:B(C)},Loss:{tenure:I,first_lost:_,owner:B(M({user:C,is_admitted:Ue}))},Certify:{user:C,certificate:$t},PauseInvite:{key:C,
is_paused:Ue},RateInvite:{key:C,per_minute:B(I)},Standby:{value:B(We)},Missing:{ranges:T(M({start:_,end:_}))},CertifyAtHome:{user:C,certificate:$t}}),Eh=M({turn:B(I),covers:T(B(Cl),2),signer:bh}),Eo={
turn:null,covers:[],signer:{kind:"First"}},Ah=M({version:gt,author:C,salt:it,deadline:I,content:dr}),Fl={read(r){let e=Ah.read(r);return Object.assign(e,{annex:e.version<ot?Eo:Eh.read(r)})},write(r,e){
Ah.write(r,e),e.version>=ot&&Eh.write(r,e.annex)}},jn=Wi(Fl,M({signature:qe})),St=M({stream:S,entry:jn}),$y=wt("Message","Purge","State","Seal"),Oh=ue({Full:{time:I,entry:jn,changes:T(vo)},Withheld:{time:I,
author:S,entry:S,purge:_},Stripped:{time:I,entry:jn,changes:T(vo),purge:_}}),jr=M({stream:S,position:_,previous:S,tree:S,tenure:I,time:I,class:$y,messages:_,state:S,author:S,entry:S}),gn=M({stream:S,position:_,
id:S}),Mh=M({position:_,previous:S,peaks:T(S),roots:qn,messages:_,tenure:I,time:I});var oa=wt("NoAccess","InviteInvalid","Banned","AlreadyMember","NotAllowed","NoSuchTarget","TooLarge","Misplaced","OwnerMustStay","DeadlinePassed","DeadlineTooFar","BadSignature","WrongHome","StaleChai\
n","HandoffUnderWay","NotMember","Unsettled","WrongTurn","WrongKey","ReadOnly","SlowMode","NoCircles","Guarded","InvitePaused","InviteBusy","GroupClosed","NeedsPhrase"),Wy={read(r){let e=oa.read(r);return e===
"WrongTurn"||e==="WrongKey"||e==="SlowMode"||e==="InviteBusy"?{kind:e,value:I.read(r)}:e},write(r,e){oa.write(r,Sr(e)),typeof e!="string"&&I.write(r,e.value)}};function Sr(r){return typeof r=="string"?
r:r.kind}function ia(r){return jl(r,"WrongTurn")}function jl(r,e){let t=r?.kind==="Refused"&&r.value;return typeof t=="object"&&t.kind===e?t.value:null}var Gy=M({circle:S,name:xe,maker:C,expires:I}),zy=ue(
{SourceUnconfirmed:{},TargetUnconfirmed:{},TargetAhead:{value:I},TargetBehind:{value:I}}),Vy=ue({Declined:{},Stalled:{},CopyFailed:{},Incompatible:{value:gt},NoRoom:{},Clocks:{value:zy}}),Kl=ue({Committed:{
value:jr},Joined:{},Refused:{value:Wy},Handoff:{value:Vy},Pages:{value:S},Offers:{value:T(Gy,256)},Homes:{homes:T(We,3),last:S},Attempt:{value:_},Seal:{value:B(jn)},Among:{index:I,siblings:T(S,11)},Returns:{
value:T(le(S,_),2048)},Own:{value:T(le(_,S),1024)}}),Er=M({group:S,tenure:I,time:I,request:B(S),heads:T(gn,2048),verdicts:T(Kl,258)}),ql=M({opening:Mh,slots:st,closing:T(S)}),$l=M({positions:M({start:_,
end:_}),subtrees:T(S,106),last:ue({Id:{value:S},Header:{value:jr}}),changes:T(vo,4)}),Xy=M({span:ql,skips:st,purges:T(ql)}),Kn=2048,sa=524288,Yy=M({head:B(M({header:jr,peaks:T(S),roots:qn})),settings:Xi,
membership:T(ko(kr),sa),seal:B(ql),known:B(M({header:jr,peaks:T(S),closing:T(S)})),page:B(Xy),warrants:T(jn)}),Zy=ue({Roster:{value:T(ko(kr),sa)},Bans:{value:T(ko(_),sa)},Invites:{value:T(ko(Vi),sa)}}),
Jy=ue({Slots:{value:st},Skip:{value:$l}}),Qy=M({what:wt("Group","DeletedGroup","User","Key"),reason:xe}),Wl=ue({Bytes:{retry_after_s:I},Length:{bytes_max:I},Circles:{most:I},Registrations:{retry_after_s:I}}),
ex=ue({Busy:{retry_after_ms:I},Unavailable:{},UnknownGroup:{},NotRegistered:{},HandleTaken:{},NotAllowed:{},BadRequest:{value:xe},Stopped:{},Full:{},Blocked:{value:Qy},OverQuota:{value:Wl},BadToken:{},
Overtaken:{place:_},OlderCopy:{},HistoryLost:{}}),aa=M({server:C,nonce:it}),tx=ue({Waiting:{},Idle:{},UpstreamDown:{},Check:{value:aa},CutOff:{}}),ca=M({salt:it,bytes:st}),Kr=ce(Er),Rh=ue({Chain:{value:Ct},
Verdicts:{value:Kr},Snapshot:{statement:Kr,streams:T(Yy,Kn)},Listing:{statement:Kr,header:jr,roots:qn,through:S,rows:Zy},Tail:{statement:Kr,steps:T(Jy,16384),warrants:T(jn)},Renew:{},Done:{},Problem:{
value:ex},Status:{value:tx},Offers:{},Attested:{value:ce(aa)},Parcel:{value:ca},Vouch:yo,Branches:{chain:Ct,rivals:T(Ct,4)},Vault:{value:Qi},Lag:{value:B(I)},Markers:{value:Dl}}),rx=M({header:jr,peaks:T(
S),start:_,before:T(S),ids:T(S,4096),closing:T(S)}),wn=ue({Fork:{group:S,records:T(yt),first:Kr,second:Kr},BeyondSeal:{group:S,records:T(yt),statement:Kr,seal:St},Branches:{group:S,records:T(yt),first:yt,
second:yt},OtherPast:{group:S,records:T(yt),first:Kr,second:Kr,past:rx}});var fa=M({user:C,home:C,group:S,known:I,tenure:I,last:B(S),hints:T(We),certificate:B($t)}),la=M({user:C,home:C,handle:xe,certificate:B($t),place:_}),nx=ue({Named:{},Rescue:{},Newest:{value:B(We)},Kept:{
rival_loss:I}}),da=M({group:S,tenure:I,record:B(S),nonce:it,entries:T(St),home:B(We),sealed:B(M({from:C,parcel:ca}))}),sx=ue({From:{start:_,count:I},Before:{end:_,count:I},MessagesFrom:{start:_,end:_,
count:I},MessagesBefore:{start:_,end:_,count:I}}),Gl=M({stream:S,known:B(_),window:sx}),ox=wt("Full","Messages","Heads"),ix=wt("Roster","Bans","Invites"),ax=ue({Open:{joins:T(St),wants:T(Gl),tail:B(ox),
home:B(We)},Read:{value:Gl},List:{stream:S,map:ix,from:S,rows:I},HandOff:{order:ce(_s),target:We,attempt:B(_)},Heads:{},Offers:{after:S},Homes:{},Seal:{stream:S,tenure:I},Own:{stream:S,from:_},Members:{
want:Gl,users:T(C)}}),ha=M({group:S,tenure:I,record:B(S),user:C,via:B(C),nonce:it,expires:I,operation:ax,certificate:B($t)}),cx=ue({Submit:{value:da},Ask:{ask:ce(ha),secret:it}}),ua=M({server:C,group:S,
chain:Ct}),fx=M({heads:T(gn),homes:T(We),statements:T(ce(Er))}),zl=M({server:C,group:S,records:T(yt),attempt:_,terms:B(fx)}),Vl=M({server:C,group:S,tenure:I,parcel:B(ca),member:B(C)}),Th=M({certificate:$t,
signature:qe}),Lh=ue({Chain:{group:S,known:I,last:B(S)},Lookup:{value:ce(fa)},Submit:{value:da},Ask:{value:ce(ha)},Register:{value:ce(la)},Found:{value:ce(Is)},Witness:{group:S,chain:Ct,statement:B(ce(
Er))},ViaHome:{lookup:ce(fa),request:cx,time_left_ms:I,chain:B(Ct)},Attest:{value:it},Reached:{value:ce(aa)},Endorse:{value:ce(ua)},Mandate:{value:ce(zl)},Deliver:{value:ce(Vl)},Tell:yo,Vouch:yo,Compare:{
group:S,chain:B(Ct)},Reopen:{chain:Ct,order:ce(So),cosignature:B(Th),choice:nx},Amend:{value:ce(mn)},Certify:{group:S,tenure:I,user:C,certificate:$t,residence:B(qe)},Deposit:{value:ce(ea)},Recall:{value:ce(
ra)},Unregister:{value:ce(na)},Appoint:{amendment:ce(mn),hint:We},Lag:{word:ce(ua),cosignature:B(Th)},RegisterWithToken:{registration:ce(la),token:xe},Relist:{value:ce(ta)}});var pa=1,ma=16,Ih=M({witness:C,time:I,root:S}),lx=M({witness:C,time:I,record:S,path:T(S,14),signature:qe}),_h=M({witnesses:T(C,ma),held:B(le(I,_))}),Ch=M({vouches:T(lx,ma),chain:B(Ct)});var Bs=globalThis.process?.getBuiltinModule?.("node:crypto");var Ao=new wo;function ee(r,e){return t=>(Ao.clear(),Ao.number(1,r),e.write(Ao,t),Bs?.hash?.("sha256",Ao.finish())??Ze($i(Ao.finish())))}var Oo=le(S,S),b={entry:ee(1,Wi(M({group:S,stream:S}),Fl)),signedEntry:ee(
2,le(S,qe)),salt:ee(3,it),author:ee(4,Oo),commit:ee(5,jr),treeNode:ee(6,Oo),treeRoot:ee(7,Oo),mapPath:ee(8,C),mapLeaf:r=>ee(9,le(C,r)),mapBranch:ee(10,Oo),settings:ee(11,Xi),state:ee(12,qn),circle:ee(
13,S),admission:ee(14,M({group:S,stream:S,user:C})),record:ee(15,yt),charter:ee(16,Is),founding:ee(17,le(ce(Is),C)),order:ee(18,_s),succession:ee(19,Yi),release:ee(20,ce(Yi)),ownerChange:ee(21,Cs),card:ee(
22,Zi),statement:ux,flatStatement:ee(23,Er),ask:ee(24,ha),submit:ee(25,da),parcelKey:ee(31,M({use:xe,shared:S,receiver:C,salt:it})),lookup:ee(26,fa),registration:ee(27,la),link:ee(28,st),witness:ee(30,
ce(Cs)),nonce:ee(32,it),pages:ee(33,T(B(M({start:_,count:_,withheld:T(le(_,_)),skipped:T(le(_,_))})))),endorsement:ee(35,ua),mandate:ee(36,zl),delivery:ee(37,Vl),head:ee(80,gn),heads:ee(81,M({group:S,
tenure:I,time:I,request:B(S),root:S,verdicts:T(Kl)})),text:ee(82,le(it,xe)),appointment:ee(90,le(C,C)),certificate:ee(91,M({user:C,number:I,key:C})),recoverySeed:ee(92,it),signingSeed:ee(93,le(it,I)),
sealingKey:ee(94,S),deposit:ee(95,ea),recall:ee(96,ra),relisting:ee(98,ta),vaultList:ee(99,kh),residence:ee(100,Sh),unregistration:ee(97,na),vouch:ee(50,Ih),vouchLeaf:ee(51,S),vouchNode:ee(52,Oo),lossOrder:ee(
60,So),loss:ee(61,Pl),amendment:ee(62,mn),consent:ee(63,ce(mn)),entrustment:ee(65,_s),amendmentWitness:ee(64,le(ce(mn),B(qe)))};function Xl(r){let e=[r.map(b.head)];for(let t=e[0]??[];t.length>1;e.push(
t))t=t.flatMap((n,s,o)=>s%2?[]:[b.treeNode([n,o[s+1]??be])]);return e}function ux(r){let{heads:e,verdicts:t}=r,[n,s]=[e[0],t.at(-1)];if(e.length>1)return b.heads({...r,root:Xl(e).at(-1)?.[0]??be});if(!n||
s?.kind!=="Among")return b.flatStatement(r);let o=(i,a,c)=>b.treeNode(s.index>>>c&1?[a,i]:[i,a]);return b.heads({...r,root:s.siblings.reduce(o,b.head(n)),verdicts:t.slice(0,-1)})}function ga(r){return r instanceof Uint8Array||ArrayBuffer.isView(r)&&r.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in r&&r.BYTES_PER_ELEMENT===1}var wa=r=>r?`"${r}" `:"";function Yl(r,e=""){if(typeof r!=
"boolean")throw new TypeError(wa(e)+"expected boolean, got type="+typeof r);return r}function ya(r,e=""){if(typeof r!="number")throw new TypeError(wa(e)+"expected number, got "+typeof r);if(!Number.isSafeInteger(
r)||r<0)throw new RangeError(wa(e)+"expected integer >= 0, got "+r);return r}function xt(r,e,t=""){if(ga(r)&&(e===void 0||r.length===e))return r;e!==void 0&&ya(e,"length");let n=ga(r),s=e!==void 0?` o\
f length ${e}`:"",o=n?`length=${r.length}`:`type=${typeof r}`,i=wa(t)+"expected Uint8Array"+s+", got "+o;throw n?new RangeError(i):new TypeError(i)}function Mo(r){return new Uint32Array(r.buffer,r.byteOffset,Math.floor(r.byteLength/4))}function Ro(...r){for(let e=0;e<r.length;e++)r[e].fill(0)}var Ar=new Uint8Array(new Uint32Array([287454020]).buffer)[0]===68;function ht(r){return r<<24&4278190080|r<<8&16711680|r>>>8&65280|r>>>24&255}function dx(r){for(let e=0;e<r.length;e++)r[e]=ht(r[e]);return r}var To=Ar?r=>r:dx;function yn(r,e){return!r.byteLength||!e.byteLength?!1:r.buffer===e.buffer&&r.byteOffset<e.byteOffset+e.byteLength&&e.byteOffset<r.byteOffset+r.byteLength}function xa(r,e){if(r=xt(r),e=xt(e),r.length!==e.length)return!1;let t=0;for(let n=0;n<r.length;n++)t|=r[n]^e[n];return t===0}function Lo(r,e,t=0){for(let n=t;n<r.length;n++)if(ga(r[n]))throw new TypeError(e?"AAD expected as a single argument":"AAD not supported")}function hx(r){if(!r)return!0;let e=new Error("cannot encrypt\
() twice with same key + nonce");throw Object.defineProperty(e,"code",{value:"ERR_CIPHER_ENCRYPT_TWICE"}),e}var ba=(r,e)=>{function t(n,...s){if(xt(n,void 0,"key"),r.nonceLength!==void 0){let u=s[0];xt(
u,r.varSizeNonce?void 0:r.nonceLength,"nonce"),s[0]=Ql(u)}let o=r.tagLength,i=r.nonceLength!==void 0?1:0;r.withAAD||Lo(s,!1,i),r.withAAD&&s[i]!==void 0&&xt(s[i],void 0,"AAD");let a=e(n,...s),c=(u,d)=>{
if(d!==void 0){if(u!==2)throw new TypeError("cipher output not supported");xt(d,void 0,"output")}},f=!1;return{encrypt(u,d){return f=hx(f),xt(u,void 0,"data"),c(a.encrypt.length,d),a.encrypt(u,d)},decrypt(u,d){
if(xt(u,void 0,"data"),o&&u.length<o)throw new Error('"ciphertext" expected length >= tagLength='+o);return c(a.decrypt.length,d),a.decrypt(u,d)}}}return Object.assign(t,r),t};function Zl(r,e,t=!0){if(ya(
r,"expectedLength"),Yl(t,"onlyAligned"),e===void 0)return new Uint8Array(r);if(xt(e,r,"output"),t&&!Jl(e))throw new Error("invalid output, must be aligned");return e}function Jl(r){return r.byteOffset%4===0}function Ql(r){xt(r);let e=new Uint8Array(r.length);return e.set(r),e}var va=16,px=512,mx=(()=>{let r=new Int32Array(256);for(let e=0;e<256;e++){let t=0;for(let n=0;n<8;n++)e&1<<n&&(t^=3774873600>>>7-n);r[e]=t}return r})(),de=new Int32Array(1024),he=new Int32Array(1024),
pe=new Int32Array(1024),me=new Int32Array(1024),we=new Int32Array(4),Wt=new Uint8Array(va),xn=(r,e)=>r[e]<<24|r[e+1]<<16|r[e+2]<<8|r[e+3],bn=(r,e)=>r[e+3]<<24|r[e+2]<<16|r[e+1]<<8|r[e];function gx(r,e,t,n,s,o,i,a,c,f){let l=1<<o;for(let u=0;u<s;u++){let d=u*l;r[d]=0,e[d]=0,t[d]=0,n[d]=0;for(let h=l>>>1;h>=1;h>>>=1){let p=d+h;r[p]=i,e[p]=a,t[p]=c,n[p]=f;let m=-(f&1);f=f>>>1|c<<31,c=c>>>
1|a<<31,a=a>>>1|i<<31,i=i>>>1^3774873600&m}for(let h=2;h<l;h<<=1){let p=d+h,m=r[p],g=e[p],y=t[p],w=n[p];for(let k=1;k<h;k++){let v=d+k,A=p+k;r[A]=m^r[v],e[A]=g^e[v],t[A]=y^t[v],n[A]=w^n[v]}}}}function Io(r,e,t,n,s,o,i,a,c){
let f=0,l=0,u=0,d=0;for(let h=3;h>=0;h--){let p=h===3?c:h===2?a:h===1?i:o;if(s){if(h<3){let k=d;d=u,u=l,l=f^k<<31^k<<30^k<<25,f=k^k>>>1^k>>>2^k>>>7}let m=p>>>24,g=(p>>>16&255)+256,y=(p>>>8&255)+512,w=(p&
255)+768;f^=r[m]^r[g]^r[y]^r[w],l^=e[m]^e[g]^e[y]^e[w],u^=t[m]^t[g]^t[y]^t[w],d^=n[m]^n[g]^n[y]^n[w]}else for(let m=0;m<4;m++){let g=mx[d&255];d=d>>>8|u<<24,u=u>>>8|l<<24,l=l>>>8|f<<24,f=f>>>8^g;let y=p>>>
4&15,w=(p&15)+16;f^=r[y]^r[w],l^=e[y]^e[w],u^=t[y]^t[w],d^=n[y]^n[w],p>>>=8}}we[0]=f,we[1]=l,we[2]=u,we[3]=d}function Bh(r,e,t){let n=we[0],s=we[1],o=we[2],i=we[3];if(t)for(let a=0;a<e;a+=16){let c=i>>>
24^r[a+3],f=((i>>>16^r[a+2])&255)+256,l=((i>>>8^r[a+1])&255)+512,u=((i^r[a])&255)+768,d=de[c]^de[f]^de[l]^de[u],h=he[c]^he[f]^he[l]^he[u],p=pe[c]^pe[f]^pe[l]^pe[u],m=me[c]^me[f]^me[l]^me[u],g=m;m=p,p=
h,h=d^g<<31^g<<30^g<<25,d=g^g>>>1^g>>>2^g>>>7,c=o>>>24^r[a+7],f=((o>>>16^r[a+6])&255)+256,l=((o>>>8^r[a+5])&255)+512,u=((o^r[a+4])&255)+768,d^=de[c]^de[f]^de[l]^de[u],h^=he[c]^he[f]^he[l]^he[u],p^=pe[c]^
pe[f]^pe[l]^pe[u],m^=me[c]^me[f]^me[l]^me[u],g=m,m=p,p=h,h=d^g<<31^g<<30^g<<25,d=g^g>>>1^g>>>2^g>>>7,c=s>>>24^r[a+11],f=((s>>>16^r[a+10])&255)+256,l=((s>>>8^r[a+9])&255)+512,u=((s^r[a+8])&255)+768,d^=
de[c]^de[f]^de[l]^de[u],h^=he[c]^he[f]^he[l]^he[u],p^=pe[c]^pe[f]^pe[l]^pe[u],m^=me[c]^me[f]^me[l]^me[u],g=m,m=p,p=h,h=d^g<<31^g<<30^g<<25,d=g^g>>>1^g>>>2^g>>>7,c=n>>>24^r[a+15],f=((n>>>16^r[a+14])&255)+
256,l=((n>>>8^r[a+13])&255)+512,u=((n^r[a+12])&255)+768,n=d^de[c]^de[f]^de[l]^de[u],s=h^he[c]^he[f]^he[l]^he[u],o=p^pe[c]^pe[f]^pe[l]^pe[u],i=m^me[c]^me[f]^me[l]^me[u]}else for(let a=0;a<e;a+=16){let c=i>>>
24^r[a+12],f=((i>>>16^r[a+13])&255)+256,l=((i>>>8^r[a+14])&255)+512,u=((i^r[a+15])&255)+768,d=de[c]^de[f]^de[l]^de[u],h=he[c]^he[f]^he[l]^he[u],p=pe[c]^pe[f]^pe[l]^pe[u],m=me[c]^me[f]^me[l]^me[u],g=m;
m=p,p=h,h=d^g<<31^g<<30^g<<25,d=g^g>>>1^g>>>2^g>>>7,c=o>>>24^r[a+8],f=((o>>>16^r[a+9])&255)+256,l=((o>>>8^r[a+10])&255)+512,u=((o^r[a+11])&255)+768,d^=de[c]^de[f]^de[l]^de[u],h^=he[c]^he[f]^he[l]^he[u],
p^=pe[c]^pe[f]^pe[l]^pe[u],m^=me[c]^me[f]^me[l]^me[u],g=m,m=p,p=h,h=d^g<<31^g<<30^g<<25,d=g^g>>>1^g>>>2^g>>>7,c=s>>>24^r[a+4],f=((s>>>16^r[a+5])&255)+256,l=((s>>>8^r[a+6])&255)+512,u=((s^r[a+7])&255)+
768,d^=de[c]^de[f]^de[l]^de[u],h^=he[c]^he[f]^he[l]^he[u],p^=pe[c]^pe[f]^pe[l]^pe[u],m^=me[c]^me[f]^me[l]^me[u],g=m,m=p,p=h,h=d^g<<31^g<<30^g<<25,d=g^g>>>1^g>>>2^g>>>7,c=n>>>24^r[a],f=((n>>>16^r[a+1])&
255)+256,l=((n>>>8^r[a+2])&255)+512,u=((n^r[a+3])&255)+768,n=d^de[c]^de[f]^de[l]^de[u],s=h^he[c]^he[f]^he[l]^he[u],o=p^pe[c]^pe[f]^pe[l]^pe[u],i=m^me[c]^me[f]^me[l]^me[u]}we[0]=n,we[1]=s,we[2]=o,we[3]=
i}function Nh(r,e,t,n,s){we[0]=0,we[1]=0,we[2]=0,we[3]=0;let o=s>px;return gx(de,he,pe,me,o?4:2,o?8:4,r,e,t,n),o?1024:32}function eu(r,e,t){let n=e.length,s=n-n%va;if(s>0)if(r===1024)Bh(e,s,t);else for(let o=0;o<s;o+=va)t?Io(de,he,pe,me,!1,we[0]^bn(e,o+12),we[1]^bn(e,o+8),we[2]^bn(e,o+4),we[3]^bn(e,o)):Io(de,he,pe,me,!1,
we[0]^xn(e,o),we[1]^xn(e,o+4),we[2]^xn(e,o+8),we[3]^xn(e,o+12));if(s<n){Wt.fill(0),Wt.set(e.subarray(s));try{r===1024?Bh(Wt,va,t):t?Io(de,he,pe,me,!1,we[0]^bn(Wt,12),we[1]^bn(Wt,8),we[2]^bn(Wt,4),we[3]^
bn(Wt,0)):Io(de,he,pe,me,!1,we[0]^xn(Wt,0),we[1]^xn(Wt,4),we[2]^xn(Wt,8),we[3]^xn(Wt,12))}finally{Wt.fill(0)}}}function tu(r,e,t,n,s){Io(de,he,pe,me,r===1024,we[0]^e,we[1]^t,we[2]^n,we[3]^s)}function Hh(){
return we}function Ph(r){we.fill(0),Wt.fill(0),de.fill(0,0,r),he.fill(0,0,r),pe.fill(0,0,r),me.fill(0,0,r)}var ru=16;var xx=283;function $h(r){if(![16,24,32].includes(r.length))throw new Error('"aes key" expected Uint8Array of length 16/24/32, got length='+r.length)}function nu(r){return r<<1^xx&-(r>>7)}function Uh(r,e){
let t=0;for(;e>0;e>>=1)t^=r&-(e&1),r=nu(r);return t}var ye=(()=>{let r=new Uint8Array(256);for(let t=0,n=1;t<256;t++,n^=nu(n))r[t]=n;let e=new Uint8Array(256);e[0]=99;for(let t=0;t<255;t++){let n=r[255-t];n|=n<<8,e[r[t]]=(n^n>>4^n>>5^n>>6^n>>7^99)&255}
return Ro(r),e})();var bx=r=>r<<24|r>>>8,vx=r=>r<<8|r>>>24,Sa=r=>{let e=new Int32Array(256);for(let t=0;t<256;t++){let n=ye[t],s=Uh(n,3)<<24|n<<16|n<<8|Uh(n,2);for(let o=0;o<r;o++)s=vx(s);e[t]=s}return e},G=Sa(0),V=Sa(1),
X=Sa(2),z=Sa(3);var kx=(()=>{let r=new Uint8Array(16);for(let e=0,t=1;e<16;e++,t=nu(t))r[e]=t;return r})(),P=new Int32Array(60),ae=new Int32Array(4),_o=new Int32Array(1024),Ns=new Uint8Array(ru),Hs=new Uint8Array(ru),
$r=(r,e)=>r[e]|r[e+1]<<8|r[e+2]<<16|r[e+3]<<24,At=(r,e,t)=>{r[e]=t,r[e+1]=t>>>8,r[e+2]=t>>>16,r[e+3]=t>>>24},Dh=r=>ye[r&255]|ye[r>>>8&255]<<8|ye[r>>>16&255]<<16|ye[r>>>24]<<24;function Fh(r,e){xt(r,void 0,
"aes key"),$h(r);let t=r.length,n=t>>>2,s=t+28;for(let o=0,i=0;o<n;o++,i+=4)e[o]=$r(r,i);for(let o=n;o<s;o++){let i=e[o-1];o%n===0?i=Dh(bx(i))^kx[o/n-1]:n>6&&(o&7)===4&&(i=Dh(i)),e[o]=e[o-n]^i}return s}function Ps(r,e,t,n,s){let o=s-4;r^=P[0],e^=P[1],t^=P[2],n^=P[3];let i=0,a=0,c=0,f=0;for(let l=4;l<o-4;l+=8)i=G[r&255]^V[e>>>8&255]^X[t>>>16&255]^z[n>>>24]^P[l],a=G[e&255]^V[t>>>8&255]^X[n>>>16&255]^z[r>>>
24]^P[l+1],c=G[t&255]^V[n>>>8&255]^X[r>>>16&255]^z[e>>>24]^P[l+2],f=G[n&255]^V[r>>>8&255]^X[e>>>16&255]^z[t>>>24]^P[l+3],r=G[i&255]^V[a>>>8&255]^X[c>>>16&255]^z[f>>>24]^P[l+4],e=G[a&255]^V[c>>>8&255]^
X[f>>>16&255]^z[i>>>24]^P[l+5],t=G[c&255]^V[f>>>8&255]^X[i>>>16&255]^z[a>>>24]^P[l+6],n=G[f&255]^V[i>>>8&255]^X[a>>>16&255]^z[c>>>24]^P[l+7];i=G[r&255]^V[e>>>8&255]^X[t>>>16&255]^z[n>>>24]^P[o-4],a=G[e&
255]^V[t>>>8&255]^X[n>>>16&255]^z[r>>>24]^P[o-3],c=G[t&255]^V[n>>>8&255]^X[r>>>16&255]^z[e>>>24]^P[o-2],f=G[n&255]^V[r>>>8&255]^X[e>>>16&255]^z[t>>>24]^P[o-1],ae[0]=(ye[i&255]|ye[a>>>8&255]<<8|ye[c>>>
16&255]<<16|ye[f>>>24]<<24)^P[o],ae[1]=(ye[a&255]|ye[c>>>8&255]<<8|ye[f>>>16&255]<<16|ye[i>>>24]<<24)^P[o+1],ae[2]=(ye[c&255]|ye[f>>>8&255]<<8|ye[i>>>16&255]<<16|ye[a>>>24]<<24)^P[o+2],ae[3]=(ye[f&255]|
ye[i>>>8&255]<<8|ye[a>>>16&255]<<16|ye[c>>>24]<<24)^P[o+3]}function Sx(r,e,t,n,s,o,i,a,c,f,l,u,d){let h=P[d],p=P[d+1],m=P[d+2],g=P[d+3],y=P[d+4],w=P[d+5],k=P[d+6],v=P[d+7],A=P[d+8],R=P[d+9],U=P[d+10],L=P[d+11],J=P[d+12],j=P[d+13],q=P[d+14],Q=P[d+15],K=P[d+16],
$=P[d+17],W=P[d+18],O=P[d+19],H=P[d+20],D=P[d+21],Z=P[d+22],oe=P[d+23],ie=P[d+24],ne=P[d+25],ve=P[d+26],He=P[d+27],_e=P[d+28],Fe=P[d+29],Ye=P[d+30],dt=P[d+31],nt=P[12],jt=P[13],Fr=P[14],ln=P[15],Dn=P[16],
Ss=P[17],Es=P[18],As=P[19],Os=P[20],Ms=P[21],Rs=P[22],pl=P[23],ml=P[24],Ni=P[25],Hi=P[26],Pi=P[27];for(;l<u;l+=4,o++){let Fn=r^(a?G[o^i]:z[o^i]),Se=e^G[Fn&255],Ee=t^z[Fn>>>24],Ce=n^X[Fn>>>16&255],Be=s^
V[Fn>>>8&255],Oe=0,Me=0,Re=0,Te=0;d>12&&(Oe=G[Se&255]^V[Ee>>>8&255]^X[Ce>>>16&255]^z[Be>>>24]^nt,Me=G[Ee&255]^V[Ce>>>8&255]^X[Be>>>16&255]^z[Se>>>24]^jt,Re=G[Ce&255]^V[Be>>>8&255]^X[Se>>>16&255]^z[Ee>>>
24]^Fr,Te=G[Be&255]^V[Se>>>8&255]^X[Ee>>>16&255]^z[Ce>>>24]^ln,Se=G[Oe&255]^V[Me>>>8&255]^X[Re>>>16&255]^z[Te>>>24]^Dn,Ee=G[Me&255]^V[Re>>>8&255]^X[Te>>>16&255]^z[Oe>>>24]^Ss,Ce=G[Re&255]^V[Te>>>8&255]^
X[Oe>>>16&255]^z[Me>>>24]^Es,Be=G[Te&255]^V[Oe>>>8&255]^X[Me>>>16&255]^z[Re>>>24]^As,d>20&&(Oe=G[Se&255]^V[Ee>>>8&255]^X[Ce>>>16&255]^z[Be>>>24]^Os,Me=G[Ee&255]^V[Ce>>>8&255]^X[Be>>>16&255]^z[Se>>>24]^
Ms,Re=G[Ce&255]^V[Be>>>8&255]^X[Se>>>16&255]^z[Ee>>>24]^Rs,Te=G[Be&255]^V[Se>>>8&255]^X[Ee>>>16&255]^z[Ce>>>24]^pl,Se=G[Oe&255]^V[Me>>>8&255]^X[Re>>>16&255]^z[Te>>>24]^ml,Ee=G[Me&255]^V[Re>>>8&255]^X[Te>>>
16&255]^z[Oe>>>24]^Ni,Ce=G[Re&255]^V[Te>>>8&255]^X[Oe>>>16&255]^z[Me>>>24]^Hi,Be=G[Te&255]^V[Oe>>>8&255]^X[Me>>>16&255]^z[Re>>>24]^Pi)),Oe=G[Se&255]^V[Ee>>>8&255]^X[Ce>>>16&255]^z[Be>>>24]^h,Me=G[Ee&255]^
V[Ce>>>8&255]^X[Be>>>16&255]^z[Se>>>24]^p,Re=G[Ce&255]^V[Be>>>8&255]^X[Se>>>16&255]^z[Ee>>>24]^m,Te=G[Be&255]^V[Se>>>8&255]^X[Ee>>>16&255]^z[Ce>>>24]^g,Se=G[Oe&255]^V[Me>>>8&255]^X[Re>>>16&255]^z[Te>>>
24]^y,Ee=G[Me&255]^V[Re>>>8&255]^X[Te>>>16&255]^z[Oe>>>24]^w,Ce=G[Re&255]^V[Te>>>8&255]^X[Oe>>>16&255]^z[Me>>>24]^k,Be=G[Te&255]^V[Oe>>>8&255]^X[Me>>>16&255]^z[Re>>>24]^v,Oe=G[Se&255]^V[Ee>>>8&255]^X[Ce>>>
16&255]^z[Be>>>24]^A,Me=G[Ee&255]^V[Ce>>>8&255]^X[Be>>>16&255]^z[Se>>>24]^R,Re=G[Ce&255]^V[Be>>>8&255]^X[Se>>>16&255]^z[Ee>>>24]^U,Te=G[Be&255]^V[Se>>>8&255]^X[Ee>>>16&255]^z[Ce>>>24]^L,Se=G[Oe&255]^V[Me>>>
8&255]^X[Re>>>16&255]^z[Te>>>24]^J,Ee=G[Me&255]^V[Re>>>8&255]^X[Te>>>16&255]^z[Oe>>>24]^j,Ce=G[Re&255]^V[Te>>>8&255]^X[Oe>>>16&255]^z[Me>>>24]^q,Be=G[Te&255]^V[Oe>>>8&255]^X[Me>>>16&255]^z[Re>>>24]^Q,
Oe=G[Se&255]^V[Ee>>>8&255]^X[Ce>>>16&255]^z[Be>>>24]^K,Me=G[Ee&255]^V[Ce>>>8&255]^X[Be>>>16&255]^z[Se>>>24]^$,Re=G[Ce&255]^V[Be>>>8&255]^X[Se>>>16&255]^z[Ee>>>24]^W,Te=G[Be&255]^V[Se>>>8&255]^X[Ee>>>16&
255]^z[Ce>>>24]^O,Se=G[Oe&255]^V[Me>>>8&255]^X[Re>>>16&255]^z[Te>>>24]^H,Ee=G[Me&255]^V[Re>>>8&255]^X[Te>>>16&255]^z[Oe>>>24]^D,Ce=G[Re&255]^V[Te>>>8&255]^X[Oe>>>16&255]^z[Me>>>24]^Z,Be=G[Te&255]^V[Oe>>>
8&255]^X[Me>>>16&255]^z[Re>>>24]^oe,Oe=G[Se&255]^V[Ee>>>8&255]^X[Ce>>>16&255]^z[Be>>>24]^ie,Me=G[Ee&255]^V[Ce>>>8&255]^X[Be>>>16&255]^z[Se>>>24]^ne,Re=G[Ce&255]^V[Be>>>8&255]^X[Se>>>16&255]^z[Ee>>>24]^
ve,Te=G[Be&255]^V[Se>>>8&255]^X[Ee>>>16&255]^z[Ce>>>24]^He,f[l]=c[l]^(ye[Oe&255]|ye[Me>>>8&255]<<8|ye[Re>>>16&255]<<16|ye[Te>>>24]<<24)^_e,f[l+1]=c[l+1]^(ye[Me&255]|ye[Re>>>8&255]<<8|ye[Te>>>16&255]<<
16|ye[Oe>>>24]<<24)^Fe,f[l+2]=c[l+2]^(ye[Re&255]|ye[Te>>>8&255]<<8|ye[Oe>>>16&255]<<16|ye[Me>>>24]<<24)^Ye,f[l+3]=c[l+3]^(ye[Te&255]|ye[Oe>>>8&255]<<8|ye[Me>>>16&255]<<16|ye[Re>>>24]<<24)^dt}}function qh(r,e,t,n,s,o,i,a,c,f){
let l=(e?n:ht(i))>>>0;if(f<=8){for(let $=0;$<f;$+=4)if(e?n=l:i=ht(l),Ps(n,s,o,i,r),c[$]=a[$]^ae[0],c[$+1]=a[$+1]^ae[1],c[$+2]=a[$+2]^ae[2],c[$+3]=a[$+3]^ae[3],l=l+1>>>0,!t&&!e&&l===0){let W=ht(o)+1>>>
0;if(o=ht(W),W===0){let O=ht(s)+1>>>0;s=ht(O),O===0&&(n=ht(ht(n)+1>>>0))}}e?n=l:i=ht(l),ae[0]=n,ae[1]=s,ae[2]=o,ae[3]=i;return}let u=P[0],d=P[1],h=P[2],p=P[3],m=P[4],g=P[5],y=P[6],w=P[7],k=P[8],v=P[9],
A=P[10],R=P[11],U=r-32,L=e?u&255:p>>>24,J,j,q,Q;if(e){let $=s^d,W=o^h,O=i^p;J=V[$>>>8&255]^X[W>>>16&255]^z[O>>>24]^m,j=G[$&255]^V[W>>>8&255]^X[O>>>16&255]^g,q=G[W&255]^V[O>>>8&255]^z[$>>>24]^y,Q=G[O&255]^
X[$>>>16&255]^z[W>>>24]^w}else{let $=n^u,W=s^d,O=o^h;J=G[$&255]^V[W>>>8&255]^X[O>>>16&255]^m,j=G[W&255]^V[O>>>8&255]^z[$>>>24]^g,q=G[O&255]^X[$>>>16&255]^z[W>>>24]^y,Q=V[$>>>8&255]^X[W>>>16&255]^z[O>>>
24]^w}let K=0;for(;K<f;){let $=l&255,W=256-$<<2,O=K+W<f?K+W:f,H,D,Z;if(e){let Fe=l^u;H=j^z[Fe>>>24],D=q^X[Fe>>>16&255],Z=Q^V[Fe>>>8&255]}else{let Fe=ht(l)^p;H=j^X[Fe>>>16&255],D=q^V[Fe>>>8&255],Z=Q^G[Fe&
255]}let oe=V[H>>>8&255]^X[D>>>16&255]^z[Z>>>24]^k,ie=G[H&255]^V[D>>>8&255]^X[Z>>>16&255]^v,ne=G[D&255]^V[Z>>>8&255]^z[H>>>24]^A,ve=G[Z&255]^X[H>>>16&255]^z[D>>>24]^R;Sx(J,oe,ie,ne,ve,$,L,e,a,c,K,O,U);
let He=O-K>>>2,_e=l+He>>>0;if(!t&&!e&&_e<l){let Fe=ht(o)+1>>>0;if(o=ht(Fe),Fe===0){let jt=ht(s)+1>>>0;s=ht(jt),jt===0&&(n=ht(ht(n)+1>>>0))}let Ye=n^u,dt=s^d,nt=o^h;J=G[Ye&255]^V[dt>>>8&255]^X[nt>>>16&
255]^m,j=G[dt&255]^V[nt>>>8&255]^z[Ye>>>24]^g,q=G[nt&255]^X[Ye>>>16&255]^z[dt>>>24]^y,Q=V[Ye>>>8&255]^X[dt>>>16&255]^z[nt>>>24]^w}l=_e,K=O}e?n=l:i=ht(l),ae[0]=n,ae[1]=s,ae[2]=o,ae[3]=i}var jh=1073741824;
function Kh(r,e,t,n,s,o,i,a,c){let f=a.length,l=f-f%ru;if(l>0)if(Ar&&((a.byteOffset|c.byteOffset)&3)===0){let u=0;for(;u<l;){let d=l-u>jh?jh:l-u,h=d>>>2,p=new Int32Array(a.buffer,a.byteOffset+u,h),m=new Int32Array(
c.buffer,c.byteOffset+u,h);qh(r,e,t,n,s,o,i,p,m,h),n=ae[0],s=ae[1],o=ae[2],i=ae[3],u+=d}}else try{let u=0;for(;u<l;){let d=l-u>4096?4096:l-u,h=d>>>2;for(let p=0,m=u;p<h;p++,m+=4)_o[p]=$r(a,m);qh(r,e,t,
n,s,o,i,_o,_o,h),n=ae[0],s=ae[1],o=ae[2],i=ae[3];for(let p=0,m=u;p<h;p++,m+=4)At(c,m,_o[p]);u+=d}}finally{_o.fill(0)}if(l<f){Ps(n,s,o,i,r);try{At(Ns,0,ae[0]),At(Ns,4,ae[1]),At(Ns,8,ae[2]),At(Ns,12,ae[3]);
for(let u=l,d=0;u<f;u++,d++)c[u]=a[u]^Ns[d]}finally{Ns.fill(0)}}ae[0]=n,ae[1]=s,ae[2]=o,ae[3]=i}function Ex(r,e,t,n){let s=e*8,o=t*8,i=Math.floor(s/4294967296)|0,a=s|0,c=Math.floor(o/4294967296)|0,f=o|0;n?tu(r,c,f,i,a):tu(r,i,a,c,f)}var ka=(r,e,t)=>n=>{if(!Number.isSafeInteger(n)||e>n||n>t){let s="["+e+".."+t+"]";throw new Error(""+r+": expected value in range "+s+", got "+n)}},Wh=ba({blockSize:16,nonceLength:12,tagLength:16,withAAD:!0,
varSizeNonce:!0},function(e,t,n,...s){Lo(s,!0);let o=16,i=ka("AAD",0,2**36),a=ka("plaintext",0,2**36),c=ka("nonce",12,12),f=ka("ciphertext",16,2**36+16);xt(e,void 0,"aes key"),$h(e),c(t.length),n!==void 0&&
i(n.length);let l=$r(t,0),u=$r(t,4),d=$r(t,8);function h(){let m=Fh(e,P),g=new Uint8Array(e.length);try{Ps(0,l,u,d,m);let y=ae[0],w=ae[1];Ps(1,l,u,d,m);let k=ae[0],v=ae[1],A=-(y&1),R=y>>>1|w<<31,U=w>>>
1|k<<31,L=k>>>1|v<<31,J=v>>>1^3774873600&A;for(let j=0,q=2;j<g.length;j+=8,q++)Ps(q,l,u,d,m),At(g,j,ae[0]),At(g,j+4,ae[1]);return Fh(g,P),{tw:m,h0:J,h1:L,h2:U,h3:R}}finally{g.fill(0)}}function p(m,g,y,w,k,v){
let A=n?n.length:0,R=Nh(g,y,w,k,v.length+A);try{n&&A&&eu(R,n,!0),v.length&&eu(R,v,!0),Ex(R,A,v.length,!0);let U=Hh();Ps(U[3]^l,U[2]^u,U[1]^d,U[0]&2147483647,m)}finally{Ph(R)}}return{encrypt(m){a(m.length);
let g=m.length;try{let{tw:y,h0:w,h1:k,h2:v,h3:A}=h(),R=new Uint8Array(g+o);p(y,w,k,v,A,m);let U=ae[0],L=ae[1],J=ae[2],j=ae[3];return At(R,g,U),At(R,g+4,L),At(R,g+8,J),At(R,g+12,j),Kh(y,!0,!0,U,L,J,j|2147483648,
m,R.subarray(0,g)),R}finally{P.fill(0),ae.fill(0)}},decrypt(m){f(m.length);let g=m.subarray(0,-o),y=m.subarray(-o);try{let{tw:w,h0:k,h1:v,h2:A,h3:R}=h(),U=new Uint8Array(g.length);if(Kh(w,!0,!0,$r(y,0),
$r(y,4),$r(y,8),$r(y,12)|2147483648,g,U),p(w,k,v,A,R,U),At(Hs,0,ae[0]),At(Hs,4,ae[1]),At(Hs,8,ae[2]),At(Hs,12,ae[3]),!xa(y,Hs))throw Ro(U),new Error("invalid polyval tag");return U}finally{P.fill(0),ae.
fill(0),Hs.fill(0)}}}});function Aa(r,e,t=()=>{}){if(!Array.isArray(r))throw new TypeError(`"${e}" expected array, got type=${typeof r}`);for(let n=0;n<r.length;n++)t(r[n],`${e}[${n}]`);return r}var at=(r,e,t)=>rr(r,e,t),Us=qr;function vn(r,e="object"){if(r===null||typeof r!="object"||Array.isArray(r)||ArrayBuffer.isView(r)||Object.prototype.toString.call(r)!=="[object Object]")throw new TypeError(e==="object"?"expected val\
id options object":`"${e}" expected object, got type=${typeof r}`);return r}var Gh=(r,e)=>Object.prototype.hasOwnProperty.call(r,e);function Pe(r,e){let t=r;if(Gh(t,e))return r[e];if(e in t){for(let n=Object.
getPrototypeOf(t);n!==null;n=Object.getPrototypeOf(n))if(Gh(n,e)){if(n===Object.prototype)return;throw new TypeError(`param "${String(e)}" is invalid: expected own property`)}}}function $n(r,e){if(typeof r!=
"function")throw new TypeError(`"${e}" is invalid: expected function, got ${typeof r}`);return r}var Vh=Ze,su=(...r)=>Kt(...r),Xh=r=>$e(r),Co=Ui,Bo=r=>Ts(r),Ea=BigInt(0),zh=BigInt(1),Ax=r=>r?`"${r}" `:
"";function sr(r,e=""){if(typeof r!="boolean")throw new TypeError(Ax(e)+"expected boolean, got type="+typeof r);return r}function Ox(r){if(typeof r=="bigint"){if(!kn(r))throw new RangeError("positive \
bigint expected, got "+r)}else Us(r);return r}function No(r,e=""){if(typeof r!="number"){let t=e&&`"${e}" `;throw new TypeError(t+"expected number, got type="+typeof r)}if(!Number.isSafeInteger(r)){let t=e&&
`"${e}" `;throw new RangeError(t+"expected safe integer, got "+r)}}function Yh(r){if(typeof r!="string")throw new TypeError("hex string expected, got "+typeof r);return r===""?Ea:BigInt("0x"+r)}function Oa(r){return Yh(Ze(r))}function Wr(r){return Yh(Ze(hr(rr(r)).reverse()))}
function ou(r,e){if(qr(e),e===0)throw new Error("zero output length is invalid");r=Ox(r);let t=e*2,n=r.toString(16);if(n.length>t)throw new RangeError("number is too large");return $e(n.padStart(t,"0"))}
function Ma(r,e){return ou(r,e).reverse()}function hr(r){return Uint8Array.from(at(r))}function kn(r){return typeof r=="bigint"&&Ea<=r}function iu(r,e,t){return kn(r)&&kn(e)&&kn(t)&&e<=r&&r<t}function Wn(r,e,t,n){if(!iu(e,t,n))throw new RangeError("expected valid "+r+": "+t+" <= n < "+n+
", got "+e)}function au(r){if(r<Ea)throw new Error("expected non-negative bigint, got "+r);return r===Ea?0:r.toString(2).length}var Zh=r=>(Us(r,"n"),(zh<<BigInt(r))-zh);function or(r,e={},t={},n="object"){vn(r,n),vn(e,"fields"),vn(t,"optFields");function s(i,a,c){let f=n==="object"?`param "${String(i)}"`:`"${n}.${String(i)}"`,l;if(!c&&a==="function")l=r[i];else try{l=
Pe(r,i)}catch{throw new TypeError(`${f} is invalid: expected own property`)}if(c&&l===void 0)return;let u=typeof l;if(u!==a||l===null)throw new TypeError(`${f} is invalid: expected ${a}, got ${u}`)}let o=(i,a)=>Object.
entries(i).forEach(([c,f])=>s(c,f,a));o(e,!1),o(t,!0)}var mt=BigInt(0),Ve=BigInt(1),Gn=BigInt(2),ep=BigInt(3),cu=BigInt(4),tp=BigInt(5),Mx=BigInt(7),rp=BigInt(8),Rx=BigInt(9),Tx=BigInt(15),np=BigInt(16),Lx=BigInt("0x10000000000000000");function je(r,e){if(e<=
mt)throw new Error("mod: expected positive modulus, got "+e);let t=r%e;return t>=mt?t:e+t}function Ix(r,e,t){if(t<=Ve)throw new Error("pow: expected modulus > 1, got "+t);if(typeof e!="bigint")throw new TypeError(
"invalid exponent: expected bigint, got "+typeof e);if(e<mt)throw new Error("invalid exponent, negatives unsupported");if(e===mt)return Ve;if(e===Ve)return r;let n=r%t;if(n<mt&&(n+=t),e<Lx){let a=Ve;for(;e>
mt;)e&Ve&&(a=a*n%t),n=n*n%t,e>>=Ve;return a}let s=[];for(;e>mt;)s.push(Number(e&Tx)),e>>=cu;let o=new Array(16);o[0]=Ve,o[1]=n;for(let a=2;a<16;a++)o[a]=o[a-1]*n%t;let i=o[s[s.length-1]];for(let a=s.length-
2;a>=0;a--){i=i*i%t,i=i*i%t,i=i*i%t,i=i*i%t;let c=s[a];c!==0&&(i=i*o[c]%t)}return i}function ir(r,e,t){if(t<=Ve)throw new Error("pow2: expected modulus > 1, got "+t);if(e<mt)throw new Error("pow2: exp\
ected non-negative exponent, got "+e);let n=r;for(;e-- >mt;)n*=n,n%=t;return n}function Jh(r,e){if(r===mt)throw new Error("invert: expected non-zero number");if(e<=Ve)throw new Error("invert: expected\
 modulus > 1, got "+e);let t=je(r,e),n=e,s=mt,o=Ve;for(;t!==mt;){let a=n/t,c=n-t*a,f=s-o*a;n=t,t=c,s=o,o=f}if(n!==Ve)throw new Error("invert: does not exist");return je(s,e)}function fu(r,e,t){let n=r;if(!n.eql(n.sqr(e),t))throw new Error("Cannot find square root")}function lu(r,e){if((r&Ve)===mt)throw new Error(e+": expected odd modulus, got "+r)}function sp(r,e){let t=r,
n=(t.ORDER+Ve)/cu,s=t.pow(e,n);return fu(t,s,e),s}function _x(r,e){let t=r,n=(t.ORDER-tp)/rp,s=t.mul(e,Gn),o=t.pow(s,n),i=t.mul(e,o),a=t.mul(t.mul(i,Gn),o),c=t.mul(i,t.sub(a,t.ONE));return fu(t,c,e),c}
function Cx(r){let e=La(r),t=op(r),n=t(e,e.neg(e.ONE)),s=t(e,n),o=t(e,e.neg(n)),i=(r+Mx)/np;return((a,c)=>{let f=a,l=f.pow(c,i),u=f.mul(l,n),d=f.mul(l,s),h=f.mul(l,o),p=f.eql(f.sqr(u),c),m=f.eql(f.sqr(
d),c);l=f.cmov(l,u,p),u=f.cmov(h,d,m);let g=f.eql(f.sqr(u),c),y=f.cmov(l,u,g);return fu(f,y,c),y})}function op(r){if(r<ep)throw new Error("sqrt is not defined for small field");lu(r,"tonelliShanks");let e=r-
Ve,t=0;for(;e%Gn===mt;)e/=Gn,t++;let n=Gn,s=La(r);for(;Ho(s,n)===1;)if(n++>1e3)throw new Error("Cannot find square root: probably non-prime P");if(t===1)return sp;let o=s.pow(n,e),i=(e+Ve)/Gn;return function(c,f){
let l=c;if(l.is0(f))return f;if(Ho(l,f)!==1)throw new Error("Cannot find square root");let u=t,d=l.mul(l.ONE,o),h=l.pow(f,e),p=l.pow(f,i);for(;!l.eql(h,l.ONE);){if(l.is0(h))throw new Error("Cannot fin\
d square root: probably non-prime P");let m=1,g=l.sqr(h);for(;!l.eql(g,l.ONE);)if(m++,g=l.sqr(g),m===u)throw new Error("Cannot find square root");let y=Ve<<BigInt(u-m-1),w=l.pow(d,y);u=m,d=l.sqr(w),h=
l.mul(h,d),p=l.mul(p,w)}return p}}function Bx(r){return lu(r,"Fp.sqrt"),r%cu===ep?sp:r%rp===tp?_x:r%np===Rx?Cx(r):op(r)}var ip=(r,e)=>(je(r,e)&Ve)===Ve,Nx=["create","isValid","is0","neg","inv","sqrt",
"sqr","eql","add","sub","mul","pow","div","addN","subN","mulN","sqrN"];function Ds(r){if(vn(r,"field"),typeof r.ORDER!="bigint")throw new TypeError('param "ORDER" is invalid: expected bigint, got '+typeof r.
ORDER);No(r.BYTES,"BYTES"),No(r.BITS,"BITS");for(let e of Nx)$n(r[e],"field."+e);if(r.BYTES<1||r.BITS<1)throw new Error("invalid field: expected BYTES/BITS > 0");if(r.ORDER<=Ve)throw new Error("invali\
d field: expected ORDER > 1, got "+r.ORDER);return r}function Ta(r,e,t=!1){Ds(r),Aa(e,"nums"),sr(t,"passZero");let n=r,s=new Array(e.length).fill(t?n.ZERO:void 0),o=e.reduce((a,c,f)=>n.is0(c)?a:(s[f]=a,n.mul(a,c)),n.ONE),i=n.inv(o);return e.reduceRight(
(a,c,f)=>n.is0(c)?a:(s[f]=n.mul(a,s[f]),n.mul(a,c)),i),s}function Ho(r,e){Ds(r);let t=r;lu(t.ORDER,"FpLegendre");let n=(t.ORDER-Ve)/Gn,s=t.pow(e,n),o=t.eql(s,t.ONE),i=t.eql(s,t.ZERO),a=t.eql(s,t.neg(t.ONE));if(!o&&!i&&!a)throw new Error("invalid Legendre sy\
mbol result");return o?1:i?0:-1}function Hx(r,e){if(e!==void 0&&Us(e),r<=mt)throw new Error("invalid n length: expected positive n, got "+r);if(e!==void 0&&e<1)throw new Error("invalid n length: expected positive bit length, got "+e);
let t=au(r);if(e!==void 0&&e<t)throw new Error(`invalid n length: expected nBitLength (${e}) >= bitLen(n) (${t})`);let n=e!==void 0?e:t,s=Math.ceil(n/8);return{nBitLength:n,nByteLength:s}}var Qh=new WeakMap,
Ra=class{ORDER;BITS;BYTES;isLE;ZERO=mt;ONE=Ve;_lengths;_mod;constructor(e,t={}){if(e<=Ve)throw new Error("invalid field: expected ORDER > 1, got "+e);let n;this.isLE=!1,or(t,{},{BITS:"number",sqrt:"fu\
nction",isLE:"boolean",allowedLengths:"object",modFromBytes:"boolean"});let s=Pe(t,"BITS"),o=Pe(t,"sqrt"),i=Pe(t,"isLE"),a=Pe(t,"allowedLengths"),c=Pe(t,"modFromBytes");typeof s=="number"&&(n=s),typeof o==
"function"&&Object.defineProperty(this,"sqrt",{value:o,enumerable:!0}),typeof i=="boolean"&&(this.isLE=i),a&&(this._lengths=Object.freeze(a.slice())),typeof c=="boolean"&&(this._mod=c);let{nBitLength:f,
nByteLength:l}=Hx(e,n);if(l>2048)throw new Error("invalid field: expected ORDER of <= 2048 bytes");this.ORDER=e,this.BITS=f,this.BYTES=l,Object.freeze(this)}create(e){return je(e,this.ORDER)}isValid(e){
if(typeof e!="bigint")throw new TypeError("invalid field element: expected bigint, got "+typeof e);return mt<=e&&e<this.ORDER}is0(e){return e===mt}isValidNot0(e){return!this.is0(e)&&this.isValid(e)}isOdd(e){
return(e&Ve)===Ve}neg(e){return je(-e,this.ORDER)}eql(e,t){return e===t}sqr(e){return je(e*e,this.ORDER)}add(e,t){return je(e+t,this.ORDER)}sub(e,t){return je(e-t,this.ORDER)}mul(e,t){return je(e*t,this.
ORDER)}pow(e,t){return Ix(e,t,this.ORDER)}div(e,t){return je(e*Jh(t,this.ORDER),this.ORDER)}sqrN(e){return e*e}addN(e,t){return e+t}subN(e,t){return e-t}mulN(e,t){return e*t}inv(e){return Jh(e,this.ORDER)}sqrt(e){
let t=Qh.get(this);return t||Qh.set(this,t=Bx(this.ORDER)),t(this,e)}toBytes(e){return this.isLE?Ma(e,this.BYTES):ou(e,this.BYTES)}fromBytes(e,t=!1){at(e),sr(t,"skipValidation");let{_lengths:n,BYTES:s,
isLE:o,ORDER:i,_mod:a}=this;if(n){if(e.length<1||!n.includes(e.length)||e.length>s)throw new Error("Field.fromBytes: expected "+n+" bytes, got "+e.length);let f=new Uint8Array(s);f.set(e,o?0:f.length-
e.length),e=f}if(e.length!==s)throw new Error("Field.fromBytes: expected "+s+" bytes, got "+e.length);let c=o?Wr(e):Oa(e);if(a&&(c=je(c,i)),!t&&!this.isValid(c))throw new Error("invalid field element:\
 outside of range 0..ORDER");return c}invertBatch(e){return Ta(this,e,!0)}cmov(e,t,n){return sr(n,"condition"),n?t:e}};function La(r,e={}){return Object.freeze(Ra.prototype),new Ra(r,e)}var hu=BigInt(0),Po=BigInt(1),Px=BigInt(4),uu=16,ap=128,Ux=5,cp=2**31;function Uo(r){let e=r;if(typeof e!="function")throw new TypeError('"Point" expected constructor, got type='+typeof r);$n(e.fromAffine,
"Point.fromAffine"),$n(e.fromBytes,"Point.fromBytes"),$n(e.fromHex,"Point.fromHex"),vn(e.BASE,"Point.BASE"),vn(e.ZERO,"Point.ZERO"),Ds(e.Fp),Ds(e.Fn)}function lp(r,e){Uo(r),up(e,r);let t=Ta(r.Fp,e.map(
n=>n.Z));return e.map((n,s)=>r.fromAffine(n.toAffine(t[s])))}function Dx(r,e,t=1){if(Us(r,"windowSize"),r<t||r>e)throw new RangeError("invalid window size, expected ["+t+".."+e+"], got W="+r)}function Fx(r,e){
let t=r*(4*e+128);if(t>cp)throw new RangeError("invalid window size: table would need ~"+Math.ceil(t/2**20)+" MiB, max "+cp/2**20+" MiB")}function qx(r,e){if(r!==void 0){$n(r,"randomBytes");try{let t=r(
e);if(!Co(t)||t.length!==e)return}catch{return}return r}}function up(r,e){Aa(r,"points"),r.forEach((t,n)=>{if(!(t instanceof e))throw new Error("invalid point at index "+n)})}function jx(r,e,t){if(!Array.
isArray(r))throw new Error("array of scalars expected");r.forEach((n,s)=>{if(!(t===void 0?e.isValid(n):kn(n)&&n<t))throw new Error("invalid scalar at index "+s)})}var dp=new WeakMap;function du(r){return dp.
get(r)||1}function Kx(r,e){let t=r.double(),n=[r];for(let s=1;s<e;s++)n.push(n[s-1].add(t));return n}function $x(r,e){let t=2**e,n=t/2,s=BigInt(t-1),o=[];for(;r>hu;){let i=0;r&Po&&(i=Number(r&s),i>=n&&
(i-=t),r-=BigInt(i)),o.push(i),r>>=Po}return o}function Wx(r,e,t){let n=2**e,s=n/2,o=BigInt(n-1),i=BigInt(e),a=[];for(let c=0;c<t;c++){let f=Number(r&o);r>>=i,f>s&&(f-=n,r+=Po),a.push(f)}if(r!==hu)throw new Error(
"invalid wnaf");return a}function Gx(r,e,t){let n=0;for(let o of t)n=Math.max(n,o.length);let s=r;for(let o=n-1;o>=0;o--){o!==n-1&&(s=s.double());for(let i=0;i<t.length;i++){let a=t[i][o];if(a){let c=e[i][Math.
abs(a)-1>>1];s=s.add(a<0?c.negate():c)}}}return s}var Ia=class{Point;BASE;ZERO;randomBytes;wnafPrecomputes=new WeakMap;baseCanBeBlinded;bits;constructor(e,t){Uo(e),this.randomBytes=qx(t,uu),this.Point=
e,this.BASE=e.BASE,this.ZERO=e.ZERO,this.bits=e.Fn.BITS}buildWnafTable(e,t,n){let s=Math.ceil(n/t)+1,o=2**(t-1),i=[],a=e;for(let c=0;c<s;c++){let f=a;for(let l=0;l<o;l++)i.push(f),f=f.add(a);a=i[i.length-
1].double()}return{W:t,bits:n,windows:s,comp:i}}wnafCachedCT(e,t){let{W:n,windows:s,comp:o}=e,i=2**(n-1),a=Wx(t,n,s),c=this.ZERO,f=this.BASE;for(let l=0;l<s;l++){let u=a[l],d=l*i,h=Math.abs(u)-1,p=o[d];
for(let g=1;g<i;g++)p=g===h?o[d+g]:p;let m=p.negate();u===0?f=f.add(o[d]):c=c.add(u<0?m:p)}return{p:c,f}}getWnafPrecomputes(e,t,n,s){let o=this.wnafPrecomputes.get(t),i=o?.find(a=>a.W===e&&a.bits===n);
return i||(i=this.buildWnafTable(t,e,n),typeof s=="function"&&(i={...i,comp:s(i.comp)}),o||(o=[],this.wnafPrecomputes.set(t,o)),o.push(i)),i}assertPoint(e){if(!(e instanceof this.Point))throw new TypeError(
'"point" expected Point instance, got type='+typeof e)}validateMulInput(e,t){if(this.assertPoint(e),!iu(t,Po,this.Point.Fn.ORDER))throw new Error("invalid scalar")}runCT(e,t,n,s){let o=du(e);return o===
1?this.fixedWindowCT(e,t,n):this.wnafCachedCT(this.getWnafPrecomputes(o,e,n,s),t)}mulCT(e,t,n){return this.validateMulInput(e,t),this.runCT(e,t,this.bits,n)}mulCTBlinded(e,t,n){if(this.validateMulInput(
e,t),this.randomBytes===void 0)throw new Error("randomBytes is required for scalar blinding");let s=this.Point.Fn.BITS+ap,o=this.randomBytes(uu);if(!Co(o)||o.length!==uu)throw new Error("randomBytes r\
eturned invalid byte array");o[0]=o[0]&63|128;let i=t+Oa(o)*this.Point.Fn.ORDER;return this.runCT(e,i,s,n)}fixedWindowCT(e,t,n){let s=Ux,o=1<<s,i=Zh(s),a=new Array(o);a[0]=this.ZERO;for(let l=1;l<o;l++)
a[l]=a[l-1].add(e);let c=Math.ceil(n/s),f=this.ZERO;for(let l=c-1;l>=0;l--){if(l!==c-1)for(let h=0;h<s;h++)f=f.double();let u=Number(t>>BigInt(l*s)&i),d=a[0];for(let h=1;h<o;h++)d=h===u?a[h]:d;f=f.add(
d)}return{p:f,f}}shouldBlind(e,t){return this.randomBytes===void 0?!1:t===Po?!0:e!==this.BASE?!1:(this.baseCanBeBlinded===void 0&&(this.baseCanBeBlinded=this.mulUnsafe(this.BASE,this.Point.Fn.ORDER).is0()),
this.baseCanBeBlinded)}mulSecret(e,t,n,s){return this.shouldBlind(e,n)?this.mulCTBlinded(e,t,s):this.mulCT(e,t,s)}mulUnsafe(e,t,n){if(this.assertPoint(e),!kn(t))throw new Error("invalid scalar");let s=du(
e);if(s===1||t>=this.Point.Fn.ORDER)return zx(this.Point,[e],[t],!0);let o=this.getWnafPrecomputes(s,e,this.bits,n);return this.wnafCachedCT(o,t).p}setWindowSize(e,t){this.assertPoint(e),Dx(t,this.bits);
let n=Math.ceil((this.bits+ap)/t)+1;Fx(n*2**(t-1),this.Point.Fp.BYTES),dp.set(e,t),this.wnafPrecomputes.delete(e)}hasWindowSize(e){return du(e)!==1}};function zx(r,e,t,n=!1){if(Uo(r),up(e,r),sr(n,"all\
owOversized"),jx(t,r.Fn,n?r.Fn.ORDER**Px:void 0),e.length!==t.length)throw new Error("arrays of points and scalars must have equal length");let s=e.map(i=>Kx(i,4)),o=t.map(i=>$x(i,4));return Gx(r.ZERO,
s,o)}function fp(r,e,t){if(e){if(e.ORDER!==r)throw new Error("Field.ORDER must match order: Fp == p, Fn == n");return Ds(e),e}else return La(r,{isLE:t})}function hp(r,e,t={},n){if(r!=="weierstrass"&&r!=="e\
dwards")throw new Error('expected curve type "weierstrass" or "edwards"');if(n===void 0&&(n=r==="edwards"),!e||typeof e!="object")throw new Error(`expected valid ${r} CURVE object`);or(t);let s=r==="w\
eierstrass"?"b":"d",o={};for(let c of["p","n","h","Gx","Gy","a",s]){let f=Pe(e,c);f!==void 0&&(o[c]=f)}for(let c of["p","n","h"]){let f=o[c];if(!(kn(f)&&f!==hu))throw new Error(`CURVE.${c} must be pos\
itive bigint`)}let i=fp(o.p,Pe(t,"Fp"),n),a=fp(o.n,Pe(t,"Fn"),n);for(let c of["Gx","Gy","a",s])if(!i.isValid(o[c]))throw new Error(`CURVE.${c} must be valid field element of CURVE.Fp`);return e=Object.
freeze({...e,...o}),{CURVE:e,Fp:i,Fn:a}}function _a(r,e){return function(n){let s=r(n);return{secretKey:s,publicKey:e(s)}}}var Ca=BigInt(0),Do=BigInt(1),Ba=BigInt(2),Vx=BigInt(4),pp=BigInt(8);function Xx(r,e,t,n){let s=r.sqr(t),o=r.sqr(n),i=r.add(r.mul(e.a,s),o),a=r.add(r.ONE,r.mul(e.d,r.mul(s,o)));return r.eql(i,a)}function mp(r,e={}){
or(e,{},{FpFnLE:"boolean"},"extraOpts");let t=e,n=hp("edwards",r,t,Pe(t,"FpFnLE")),{Fp:s,Fn:o}=n,i=n.CURVE,{h:a}=i;if(Ho(s,i.a)!==1)throw new Error("edwards: CURVE.a must be a square in Fp for complet\
e addition formulas");if(Ho(s,i.d)!==-1)throw new Error("edwards: CURVE.d must be a non-square in Fp for complete addition formulas");or(t,{},{uvRatio:"function",randomBytes:"function"});let c=Pe(t,"r\
andomBytes")??Bo,f=Pe(t,"uvRatio"),l=Ba<<BigInt(s.BYTES*8)-Do;if(!s.isLE)throw new RangeError("edwards: Fp must be little-endian");if(s.ORDER>=l>>Do)throw new RangeError("edwards: Fp needs a spare top\
 bit for the sign of x, use wider Fp");function u(k){if(!s.isOdd)throw new Error("Field does not have .isOdd()");return s.isOdd(k)}let d=f===void 0?(k,v)=>{try{return{isValid:!0,value:s.sqrt(s.div(k,v))}}catch{
return{isValid:!1,value:Ca}}}:f;if(!Xx(s,i,i.Gx,i.Gy))throw new Error("bad curve params: generator point");let h=s.eql(i.a,s.neg(s.ONE))?k=>s.neg(k):s.eql(i.a,s.ONE)?k=>k:k=>s.mul(i.a,k);function p(k,v,A=!1){
let R=A?Do:Ca;return Wn("coordinate "+k,v,R,s.ORDER),v}function m(k){if(!(k instanceof g))throw new Error("EdwardsPoint expected")}class g{static BASE=new g(i.Gx,i.Gy,s.ONE,s.mul(i.Gx,i.Gy));static ZERO=new g(
s.ZERO,s.ONE,s.ONE,s.ZERO);static Fp=s;static Fn=o;X;Y;Z;T;constructor(v,A,R,U){this.X=p("x",v),this.Y=p("y",A),this.Z=p("z",R,!0),this.T=p("t",U),Object.freeze(this)}static CURVE(){return i}static fromAffine(v){
if(v instanceof g)throw new Error("extended point not allowed");let{x:A,y:R}=v||{};return p("x",A),p("y",R),new g(A,R,s.ONE,s.mul(A,R))}static fromBytes(v,A=!1){let R=s.BYTES,{a:U,d:L}=i;v=hr(at(v,R,"\
point")),sr(A,"zip215");let J=hr(v),j=v[R-1];J[R-1]=j&-129;let q=Wr(J),Q=A?l:s.ORDER;Wn("point.y",q,Ca,Q);let K=s.sqr(q),$=s.sub(K,s.ONE),W=s.sub(s.mulN(L,K),U),{isValid:O,value:H}=d($,W);if(!O)throw new RangeError(
"bad point: invalid y coordinate");let D=u(H),Z=(j&128)!==0;if(!A&&s.is0(H)&&Z)throw new RangeError("bad point: x=0 and x_0=1");return Z!==D&&(H=s.neg(H)),g.fromAffine({x:H,y:A?s.create(q):q})}static fromHex(v,A=!1){
return g.fromBytes(Xh(v),A)}get x(){return this.toAffine().x}get y(){return this.toAffine().y}precompute(v=6,A=!0){return sr(A,"isLazy"),w.setWindowSize(this,v),A||this.multiply(Ba),this}assertValidity(){
let v=this,{a:A,d:R}=i;if(v.is0())throw new RangeError("bad point: ZERO");let{X:U,Y:L,Z:J,T:j}=v,q=s.sqr(U),Q=s.sqr(L),K=s.sqr(J),$=s.sqr(K),W=s.mul(q,A),O=s.mul(s.add(W,Q),K),H=s.add($,s.mul(R,s.mul(
q,Q)));if(!s.eql(O,H))throw new RangeError("bad point: equation left != right (1)");let D=s.mul(U,L),Z=s.mul(J,j);if(!s.eql(D,Z))throw new RangeError("bad point: equation left != right (2)")}equals(v){
m(v);let{X:A,Y:R,Z:U}=this,{X:L,Y:J,Z:j}=v,q=s.mul(A,j),Q=s.mul(L,U),K=s.mul(R,j),$=s.mul(J,U);return s.eql(q,Q)&&s.eql(K,$)}is0(){return this.equals(g.ZERO)}negate(){return new g(s.neg(this.X),this.Y,
this.Z,s.neg(this.T))}double(){let{X:v,Y:A,Z:R}=this,U=s.sqr(v),L=s.sqr(A),J=s.mul(s.sqr(R),Ba),j=h(U),q=s.addN(v,A),Q=s.sub(s.subN(s.sqr(q),U),L),K=s.addN(j,L),$=s.subN(K,J),W=s.subN(j,L),O=s.mul(Q,$),
H=s.mul(K,W),D=s.mul(Q,W),Z=s.mul($,K);return new g(O,H,Z,D)}add(v){m(v);let{d:A}=i,{X:R,Y:U,Z:L,T:J}=this,{X:j,Y:q,Z:Q,T:K}=v,$=s.mul(R,j),W=s.mul(U,q),O=s.mul(s.mulN(J,A),K),H=s.mul(L,Q),D=s.sub(s.subN(
s.mulN(s.addN(R,U),s.addN(j,q)),$),W),Z=s.subN(H,O),oe=s.addN(H,O),ie=s.sub(W,h($)),ne=s.mul(D,Z),ve=s.mul(oe,ie),He=s.mul(D,ie),_e=s.mul(Z,oe);return new g(ne,ve,_e,He)}subtract(v){return m(v),this.add(
v.negate())}multiply(v){if(!o.isValidNot0(v))throw new RangeError("invalid scalar: expected 1 <= sc < curve.n");let{p:A,f:R}=w.mulSecret(this,v,a,y);return y([A,R])[0]}multiplyUnsafe(v){if(!o.isValid(
v))throw new RangeError("invalid scalar: expected 0 <= sc < curve.n");return v===Ca?g.ZERO:this.is0()||v===Do?this:w.mulUnsafe(this,v,y)}isSmallOrder(){return this.clearCofactor().is0()}isTorsionFree(){
return w.mulUnsafe(this,i.n).is0()}toAffine(v){let A=this,R=v;if(R!=null&&typeof R!="bigint")throw new TypeError('"invertedZ" expected bigint, got type='+typeof R);let{X:U,Y:L,Z:J}=A,j=A.is0();R==null&&
(R=j?s.create(pp):s.inv(J));let q=s.mul(U,R),Q=s.mul(L,R),K=s.mul(J,R);if(j)return{x:s.ZERO,y:s.ONE};if(!s.eql(K,s.ONE))throw new Error("invZ was invalid");return{x:q,y:Q}}clearCofactor(){return a===Do?
this:a===Ba?this.double():a===Vx?this.double().double():a===pp?this.double().double().double():this.multiplyUnsafe(a)}toBytes(){let{x:v,y:A}=this.toAffine(),R=s.toBytes(A);return R[R.length-1]|=u(v)?128:
0,R}toHex(){return Vh(this.toBytes())}toString(){return`<Point ${this.is0()?"ZERO":this.toHex()}>`}}let y=k=>lp(g,k),w=new Ia(g,c);return w.bits>=6&&g.BASE.precompute(6),Object.freeze(g.prototype),Object.
freeze(g),g}function gp(r,e,t={}){if(Uo(r),typeof e!="function")throw new Error('"hash" function param is required');let n=e,s=t;or(s,{},{adjustScalarBytes:"function",randomBytes:"function",domain:"function",prehash:"\
function",zip215:"boolean",mapToCurve:"function",toMontgomery:"function",toMontgomerySecret:"function"});let o=Pe(s,"prehash"),{BASE:i,Fp:a,Fn:c}=r;if(!c.isLE)throw new RangeError("eddsa: Fn must be l\
ittle-endian");let f=n.outputLen,l=2*a.BYTES;if(f!==void 0&&(No(f,"hash.outputLen"),f!==l))throw new Error(`hash.outputLen must be ${l}, got ${f}`);let u=Pe(s,"randomBytes")??Bo,d=Pe(s,"toMontgomery"),
h=Pe(s,"toMontgomerySecret"),p=Pe(s,"adjustScalarBytes"),m=p===void 0?O=>O:p,g=Pe(s,"domain"),y=g===void 0?(O,H,D)=>{if(sr(D,"phflag"),H.length||D)throw new Error("Contexts/pre-hash are not supported");
return O}:g;function w(O){return c.create(Wr(O))}function k(O){let H=q.secretKey;at(O,q.secretKey,"secretKey");let D=at(n(O),2*H,"hashedSecretKey"),Z=m(D.slice(0,H)),oe=D.slice(H,2*H),ie=w(Z);return{head:Z,
prefix:oe,scalar:ie}}function v(O){let{head:H,prefix:D,scalar:Z}=k(O),oe=i.multiply(Z),ie=oe.toBytes();return{head:H,prefix:D,scalar:Z,point:oe,pointBytes:ie}}function A(O){return v(O).pointBytes}function R(O=Uint8Array.
of(),...H){let D=su(...H);return w(n(y(D,at(O,void 0,"context"),!!o)))}function U(O,H,D={}){or(D,{},{},"options"),O=hr(at(O,void 0,"message"));let Z=Pe(D,"context");Z!==void 0&&(Z=hr(at(Z,void 0,"cont\
ext"))),o&&(O=o(O));let{prefix:oe,scalar:ie,pointBytes:ne}=v(H),ve=R(Z,oe,O),He=i.multiply(ve).toBytes(),_e=R(Z,He,ne,O),Fe=c.create(ve+_e*ie);if(!c.isValid(Fe))throw new Error("sign failed: invalid s");
let Ye=su(He,c.toBytes(Fe));return at(Ye,q.signature,"result")}let L={zip215:Pe(s,"zip215")};function J(O,H,D,Z=L){or(Z);let oe=Pe(Z,"context"),ie=Pe(Z,"zip215"),ne=ie===void 0?!!L.zip215:ie,ve=q.signature;
O=hr(at(O,ve,"signature")),H=at(H,void 0,"message"),D=hr(at(D,q.publicKey,"publicKey")),ne!==void 0&&sr(ne,"zip215"),y(Uint8Array.of(),oe===void 0?Uint8Array.of():at(oe,void 0,"context"),!!o),o&&(H=o(
H));let He=ve/2,_e=O.subarray(0,He),Fe=Wr(O.subarray(He,ve)),Ye,dt,nt;try{Ye=r.fromBytes(D,ne),dt=r.fromBytes(_e,ne),nt=i.multiplyUnsafe(Fe)}catch{return!1}if(!ne&&Ye.isSmallOrder())return!1;let jt=R(
oe,_e,D,H);return dt.add(Ye.multiplyUnsafe(jt)).subtract(nt).clearCofactor().is0()}let j=a.BYTES,q={secretKey:j,publicKey:j,signature:2*j,seed:j};function Q(O){return O=O===void 0?u(q.seed):O,at(O,q.seed,
"seed")}function K(O){return Co(O)&&O.length===q.secretKey}function $(O,H){H!==void 0&&sr(H,"zip215");try{return!!r.fromBytes(O,H===void 0?L.zip215:H)}catch{return!1}}let W={getExtendedPublicKey:v,randomSecretKey:Q,
isValidSecretKey:K,isValidPublicKey:$,toMontgomery(O){if(d===void 0)throw new Error("Montgomery conversion is not supported for this curve");return d(r.fromBytes(O))},toMontgomerySecret(O){if(h===void 0)
throw new Error("Montgomery conversion is not supported for this curve");return h(O)}};return Object.freeze(q),Object.freeze(W),Object.freeze({keygen:_a(Q,A),getPublicKey:A,sign:U,verify:J,utils:W,Point:r,
lengths:q})}var zn=BigInt(0),ar=BigInt(1),Na=BigInt(2);function wp(r,e){return r+e-(e>>ar<<ar)}function Yx(r){let e=BigInt(6)*r;return(t,n,s)=>{let o=n+s,a=((e+s-n)*t+n)%r;return{x_2:a,x_3:o-a}}}function Zx(r){or(r,{P:"bigint",type:"string",adjustScalarBytes:"function",powPminus2:"function"},{randomBytes:"function",scalarMultBase:"function"});let e=r;return Object.freeze({...e,P:e.P,type:e.type,
adjustScalarBytes:e.adjustScalarBytes,powPminus2:e.powPminus2,randomBytes:Pe(e,"randomBytes"),scalarMultBase:Pe(e,"scalarMultBase")})}function yp(r){let e=Zx(r),{P:t,type:n,adjustScalarBytes:s,powPminus2:o,
randomBytes:i}=e,a=e.scalarMultBase,c=n==="x25519";if(!c&&n!=="x448")throw new Error("invalid type");let f=i===void 0?Bo:i,l=c?255:448,u=Yx(t),d=c?32:56,h=BigInt(c?9:5),p=BigInt(c?121665:39081),m=c?Na**
BigInt(254):Na**BigInt(447),g=c?BigInt(8)*(Na**BigInt(251)-ar):BigInt(4)*(Na**BigInt(445)-ar),y=m+g+ar,w=O=>je(O,t),k=v(h);function v(O){return Ma(w(O),d)}function A(O){let H=hr(at(O,d,"uCoordinate"));
return c&&(H[31]&=127),w(Wr(H))}function R(O){return Wr(s(hr(at(O,d,"scalar"))))}let U=new Set(c?[zn,ar,t-ar,BigInt("325606250916557431795983626356110631294008115727848805560023387167927233504"),BigInt(
"39382357235489614581723060781553021112529911719440698176882885853963445705823")]:[zn,ar,t-ar]);function L(O,H){let D=A(H);if(U.has(D))throw new Error("invalid private or public key received");let Z=Q(
D,R(O));if(Z===zn)throw new Error("invalid private or public key received");return v(Z)}function J(O){if(a===void 0)return L(O,k);let H=R(O);Wn("scalar",H,m,y);let D=w(a(H));if(D===zn)throw new Error(
"invalid private or public key received");return v(D)}let j=J,q=L;function Q(O,H){Wn("u",O,zn,t),Wn("scalar",H,m,y);let D=H,Z=t+O,oe=ar,ie=zn,ne=O,ve=ar,He=D^D>>ar;for(let Ye=BigInt(l-1);Ye>=zn;Ye--){
let dt=wp(t,He>>Ye);({x_2:oe,x_3:ne}=u(dt,oe,ne)),{x_2:ie,x_3:ve}=u(dt,ie,ve);let nt=oe+ie,jt=w(nt*nt),Fr=oe-ie,ln=w(Fr*Fr),Dn=jt-ln,Ss=ne+ve,Es=ne-ve,As=w(Es*nt),Os=w(Ss*Fr),Ms=As+Os,Rs=As-Os;ne=w(Ms*
Ms),ve=w(Z*w(Rs*Rs)),oe=w(jt*ln),ie=w(Dn*(jt+w(p*Dn)))}let _e=wp(t,D);({x_2:oe,x_3:ne}=u(_e,oe,ne)),{x_2:ie,x_3:ve}=u(_e,ie,ve);let Fe=o(ie);return w(oe*Fe)}let K={secretKey:d,publicKey:d,seed:d},$=O=>(O=
O===void 0?f(d):O,at(O,K.seed,"seed"),O),W={randomSecretKey:$};return Object.freeze(K),Object.freeze(W),Object.freeze({keygen:_a($,j),getSharedSecret:q,getPublicKey:j,scalarMult:L,scalarMultBase:J,utils:W,
GuBytes:k.slice(),lengths:K})}var xp=BigInt(0),pu=BigInt(1),bp=BigInt(2),Jx=BigInt(3),Qx=BigInt(5),eb=BigInt(8),Ha=BigInt("0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffed"),tb={p:Ha,n:BigInt("0x10000000000000000\
00000000000000014def9dea2f79cd65812631a5cf5d3ed"),h:eb,a:BigInt("0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffec"),d:BigInt("0x52036cee2b6ffe738cc740797779e89800700a4d4141d8ab75eb4d\
ca135978a3"),Gx:BigInt("0x216936d3cd6e53fec0a4e231fdd6dc5c692cc7609525a7b2c9562d608f25d51a"),Gy:BigInt("0x6666666666666666666666666666666666666666666666666666666666666658")};function Sp(r){let e=BigInt(
10),t=BigInt(20),n=BigInt(40),s=BigInt(80),o=Ha,a=r*r%o*r%o,c=ir(a,bp,o)*a%o,f=ir(c,pu,o)*r%o,l=ir(f,Qx,o)*f%o,u=ir(l,e,o)*l%o,d=ir(u,t,o)*u%o,h=ir(d,n,o)*d%o,p=ir(h,s,o)*h%o,m=ir(p,s,o)*h%o,g=ir(m,e,
o)*l%o;return{pow_p_5_8:ir(g,bp,o)*r%o,b2:a}}function mu(r){return r[0]&=248,r[31]&=127,r[31]|=64,r}var vp=BigInt("19681161376707505956807079304988542015446066515923890162744021073123829784752");function rb(r,e){
let t=Ha,n=je(e*e*e,t),s=je(n*n*e,t),o=Sp(r*s).pow_p_5_8,i=je(r*n*o,t),a=je(e*i*i,t),c=i,f=je(i*vp,t),l=a===r,u=a===je(-r,t),d=a===je(-r*vp,t);return l&&(i=c),(u||d)&&(i=f),ip(i,t)&&(i=je(-i,t)),{isValid:l||
u,value:i}}var Fo=mp(tb,{uvRatio:rb}),kp=Fo.Fp;function nb(r){let{y:e}=r;return kp.toBytes(kp.div(pu+e,pu-e))}function sb(r){let e=Fo.Fp.BYTES;return rr(r,e),mu(Ll(r.subarray(0,e))).slice(0,e)}function ob(r){return gp(Fo,Ll,Object.assign({adjustScalarBytes:mu,toMontgomery:nb,toMontgomerySecret:sb,zip215:!0},r))}var Vn=ob({});var Ep=(()=>{let r=Ha,e=t=>{let{pow_p_5_8:n,b2:s}=Sp(t);return je(ir(n,Jx,r)*s,r)};return yp({P:r,type:"x25519",powPminus2:e,adjustScalarBytes:mu,scalarMultBase:t=>{let n=je(t,Fo.Fn.ORDER);if(n===xp)return xp;
let s=Fo.BASE.multiply(n);return je((s.Z+s.Y)*e(je(s.Z-s.Y,r)),r)}})})();var Ap=Object.freeze(["0100000000000000000000000000000000000000000000000000000000000000","c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a","0000000000000000000000000000000000000000000\
000000000000000000080","26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05","ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f","26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3\
c63339b13802886d53fc85","0000000000000000000000000000000000000000000000000000000000000000","c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac03fa"]);var ib=br("guildhall\0"),ab=$e("302e020100300506032b657004220420");function Op(r){return`${r.slice(0,62)}${Number.parseInt(r.slice(62),16)&127}`.toLowerCase()}var cb=new Set([...Ap,`ed${"ff".repeat(31)}`,
`ee${"ff".repeat(31)}`].map(Op));function Mp(r){return cb.has(Op(r))}function gu(r){return Kt(ib,$e(r))}function Bt(r){return Ze(Ts(r))}var Ot=class{#e;#t;public;constructor(e=Bt(32)){this.#e=$e(e.trim());
let t=Kt(ab,rr(this.#e,32));this.#t=Bs?.createPrivateKey({key:t,format:"der",type:"pkcs8"});let n=this.#t?.export({format:"jwk"}).x;this.public=Ze(n?Buffer.from(n,"base64url"):Vn.getPublicKey(this.#e))}exportSeed(){
return Ze(this.#e)}sign(e){let t=gu(e);return Ze((this.#t&&Bs?.sign(null,t,this.#t))??Vn.sign(t,this.#e))}signed(e,t){return{value:t,signature:this.sign(e(t))}}};function Nt(r,e,t){if(Mp(r))return!1;let[
n,s,o]=[$e(r),gu(e),$e(t)];try{let i=()=>({kty:"OKP",crv:"Ed25519",x:Buffer.from(n).toString("base64url")});return Bs?.verify(null,s,{key:i(),format:"jwk"},o)?!0:Vn.verify(o,s,n,{zip215:!0})}catch{return!1}}
async function Pa(r){let e=new Map,t=async([s,o,i])=>{let{subtle:a}=globalThis.crypto;e.has(s)||e.set(s,a.importKey("raw",$e(s),"Ed25519",!1,["verify"]));let c=await e.get(s);return!Mp(s)&&a.verify("E\
d25519",c,$e(i),gu(o))},n=await Promise.all(r.map(s=>t(s).catch(()=>!1)));return r.every((s,o)=>n[o]||Nt(...s))}function Mt(r,e,{value:t,signature:n}){return Nt(r,e(t),n)}var wu=200,fb=2048,Ua=20,qo=M({stream:un(8),next:_,time:I});function Gr(...r){let e=r.flat().sort((n,s)=>Number(n.next-s.next)||n.time-s.time);return[...new Map(e.map(n=>[n.stream,n])).values()].sort(
(n,s)=>s.time-n.time||(n.stream<s.stream?-1:1)).slice(0,fb)}function Xn(r){return r.slice(0,16)}function yu(r,e){let t=Gr(e,r).slice(0,wu);return t.every(n=>r.includes(n))?null:t}function Rp(r){let e=new Uint8Array(
wu*Ua);for(let[t,n]of r.entries())e.set(se(qo,n),t*Ua);return e}function Tp(r){return Array.from({length:wu},(t,n)=>Ie(qo,r.subarray(n*Ua,(n+1)*Ua))).filter(({next:t})=>t>0n)}function Lp(r){return r instanceof Uint8Array||ArrayBuffer.isView(r)&&r.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in r&&r.BYTES_PER_ELEMENT===1}var Da=r=>r?`"${r}" `:"";function Fs(r,e=""){if(typeof r!="number")throw new TypeError(Da(e)+"expected number, got "+typeof r);if(!Number.isSafeInteger(r)||r<0)throw new RangeError(Da(e)+"expected integer >= 0, got "+r);return r}function Ip(r,e=""){if(typeof r!="boolean")throw new TypeError(Da(e)+"expected boolean, got type="+typeof r);return r}function jo(r,e,t=""){if(Lp(r)&&(e===void 0||r.length===e))return r;e!==void 0&&Fs(
e,"length");let n=Lp(r),s=e!==void 0?` of length ${e}`:"",o=n?`length=${r.length}`:`type=${typeof r}`,i=Da(t)+"expected Uint8Array"+s+", got "+o;throw n?new RangeError(i):new TypeError(i)}function xu(r,e=!0){if(e!==!0&&e!==!1)throw new TypeError('"checkFinished" expected boolean, got type='+typeof e);if(r.destroyed)throw new Error("hash was destroyed");if(e&&r.finished)throw new Error(
"digest() was already called")}function _p(r,e){jo(r,void 0,"output");let t=e.outputLen;if(!(r.length>=t))throw new RangeError('"output" expected length >= '+t)}function bu(r){return new DataView(r.buffer,r.byteOffset,r.byteLength)}function Cp(r,e,t,n=!1){let s=Uint8Array.prototype,o=Object.getPrototypeOf,i=ArrayBuffer.isView,a=Object.prototype.hasOwnProperty,c=Object.getOwnPropertyDescriptor(o(s),Symbol.toStringTag).get;return Object.
freeze(Object.assign((l,u)=>n&&u!==void 0||!i(l)||o(l)!==s||c.call(l)!=="Uint8Array"||a.call(l,"length")||a.call(l,"buffer")||a.call(l,"byteOffset")||a.call(l,"byteLength")||l.length>e?r(l,u):t(l,l.length),
r))}function lb(r,e,t){let n=e(void 0);return r.outputLen=n.outputLen,r.blockLen=n.blockLen,r.canXOF=n.canXOF,r.create=s=>e(s),t&&Object.assign(r,t),Object.freeze(r)}function Bp(r,e){return lb((n,s)=>{
let o=r(s);try{return o.update(n).digest()}catch(i){throw o.destroy(),i}},r,e)}var Np=r=>({oid:Uint8Array.from([6,9,96,134,72,1,101,3,4,2,r])});var ub=r=>r/2**32|0,db=r=>r>>>0;function Hp(r,e,t,n){let s=ub(t),o=db(t);r.setUint32(e,n?o:s,n),r.setUint32(e+4,n?s:o,n)}var Fa=class{blockLen;outputLen;canXOF=!1;padOffset;isLE;buffer;view;finished=!1;length=0;pos=0;destroyed=!1;constructor(e,t,n,s){Fs(e,"blockLen"),Fs(t,"outputLen"),Fs(n,"padOffset"),Ip(s,"isLE"),this.
blockLen=e,this.outputLen=t,this.padOffset=n,this.isLE=s,this.buffer=new Uint8Array(e),this.view=bu(this.buffer)}update(e){xu(this),jo(e);let{view:t,buffer:n,blockLen:s}=this,o=e.length,i=!1;for(let a=0;a<
o;){let c=Math.min(s-this.pos,o-a);if(c===s){if(o-a<2*s&&e.byteLength-a>=s){n.set(o===s?e:e.subarray(a,a+s)),this.process(t,0),n.fill(0),a+=s,i=!0;continue}let f=bu(e);for(;s<=o-a;a+=s)this.process(f,
a);i=!0;continue}n.set(a===0&&c===o?e:e.subarray(a,a+c),this.pos),this.pos+=c,a+=c,this.pos===s&&(this.process(t,0),this.pos=0,i=!0)}return this.length+=e.length,i&&this.roundClean(),this}digestInto(e){
xu(this),_p(e,this),this.finished=!0;let{buffer:t,view:n,blockLen:s,isLE:o}=this,{pos:i}=this;t[i++]=128,t.fill(0,i),this.padOffset>s-i&&(this.process(n,0),t.fill(0)),Hp(n,s-8,this.length*8,o),this.process(
n,0),this.roundClean();let a=this.outputLen,c=a/4,f=this.get();if(a%4||c>f.length)throw new Error("invalid outputLen");for(let l=0,u=0;l<c;l++,u+=4){let d=f[l];o?(e[u]=d,e[u+1]=d>>>8,e[u+2]=d>>>16,e[u+
3]=d>>>24):(e[u]=d>>>24,e[u+1]=d>>>16,e[u+2]=d>>>8,e[u+3]=d)}}digest(){let{buffer:e,outputLen:t}=this;this.digestInto(e);let n=e.slice(0,t);return this.destroy(),n}_cloneIntoMeta(e){let{buffer:t,length:n,
finished:s,destroyed:o,pos:i}=this;return e.destroyed=o,e.finished=s,e.length=n,e.pos=i,i&&e.buffer.set(t),e}clone(){return this._cloneInto()}};function vu(r,e,t){let n=0;for(let s=2,o=0;o<r.length;s++){
let i=2;for(;s%i;)i++;if(i===s){let a=e(s)%1*4294967296|0;r[o++]=a,n=(n<<5)-n+a|0}}if(n!==t)throw new Error("invalid SHA2 constants");return r}var ku=vu(new Uint32Array(8),Math.sqrt,-1516613119);var Pp=vu(new Int32Array(64),Math.cbrt,-366505483),qa=new Int32Array(new ArrayBuffer(64)),Su=!1;function hb(r,e,t){r[e]=t>>>24,r[e+1]=t>>>16,r[e+2]=t>>>8,r[e+3]=t}var pb=new Int32Array(8);function Up(r,e){
let t=r[0],n=r[1],s=r[2],o=r[3],i=r[4],a=r[5],c=r[6],f=r[7],l=0,u=0;for(let d=0;d<64;d+=2){let h=d&15,p=e[h];if(d>=16){let y=e[h+1&15],w=e[h+14&15];p=(p+((y>>>7|y<<25)^(y>>>18|y<<14)^y>>>3)|0)+(e[h+9&
15]+((w>>>17|w<<15)^(w>>>19|w<<13)^w>>>10)|0)|0,e[h]=p}l=((f+Pp[d]|0)+p|0)+(c^i&(a^c))|0,l=l+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&n^s&(t^n))|
0,f=c,c=a,a=i,i=o+l|0,o=s,s=n,n=t,t=l+u|0;let m=d+1&15,g=e[m];if(d>=16){let y=e[m+1&15],w=e[m+14&15];g=(g+((y>>>7|y<<25)^(y>>>18|y<<14)^y>>>3)|0)+(e[m+9&15]+((w>>>17|w<<15)^(w>>>19|w<<13)^w>>>10)|0)|0,
e[m]=g}l=((f+Pp[d+1]|0)+g|0)+(c^i&(a^c))|0,l=l+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&n^s&(t^n))|0,f=c,c=a,a=i,i=o+l|0,o=s,s=n,n=t,t=l+u|0}r[0]=
t+r[0]|0,r[1]=n+r[1]|0,r[2]=s+r[2]|0,r[3]=o+r[3]|0,r[4]=i+r[4]|0,r[5]=a+r[5]|0,r[6]=c+r[6]|0,r[7]=f+r[7]|0}function mb(r,e,t,n,s,o){o.set(t);for(let a=0;;a+=64){let c=Math.min(64,Math.max(0,e-a)),f=0;
for(;f+4<=c;f+=4){let h=a+f;s[f>>>2]=r[h]<<24|r[h+1]<<16|r[h+2]<<8|r[h+3]}for(let h=f>>>2;h<16;h++)s[h]=0;let l=0,u=24;for(;f<c;f++,u-=8)l|=r[a+f]<<u;e>=a&&c<64&&(s[f>>>2]=l|128<<u);let d=e-a<56;if(d&&
(s[15]=e*8),Up(o,s),d)break}let i=new Uint8Array(n);for(let a=0;a<n;a+=4)hb(i,a,o[a>>>2]);return i}function gb(r,e,t,n){let s=!Su,o=s?qa:new Int32Array(16),i=s?pb:new Int32Array(8);s&&(Su=!0);try{return mb(
r,e,t,n,o,i)}finally{for(let a=0;a<16;a++)o[a]=0;for(let a=0;a<8;a++)i[a]=0;s&&(Su=!1)}}function wb(r,e){let t=r.outputLen;return Cp(r,119,(n,s)=>gb(n,s,e,t))}var Eu=class extends Fa{S;constructor(e,t){
super(64,e,8,!1);let n=new Int32Array(8);n.set(t),this.S=n}get(){return this.S}_cloneInto(e){return(e||=new this.constructor).S.set(this.S),this._cloneIntoMeta(e)}process(e,t){for(let n=0;n<16;n++,t+=
4)qa[n]=e.getInt32(t,!1);Up(this.S,qa)}roundClean(){for(let e=0;e<16;e++)qa[e]=0}destroy(){this.destroyed=!0,this.buffer.fill(0);for(let e=0;e<8;e++)this.S[e]=0}},Au=class extends Eu{constructor(){super(
32,ku)}};var Dp=wb(Bp(()=>new Au,Np(1)),ku);var yb=r=>r[0]==="\u3042\u3044\u3053\u304F\u3057\u3093";function Fp(r){for(let e=0;e<r.length;e++){let t=r.charCodeAt(e);if(t>=55296&&t<=56319){if(e+1>=r.length)return!1;let n=r.charCodeAt(++e);if(n<56320||
n>57343)return!1}else if(t>=56320&&t<=57343)return!1}return!0}function xb(r){if(typeof r!="string")throw new TypeError("invalid mnemonic type: "+typeof r);if(!Fp(r))throw new TypeError("expected well-\
formed Unicode string");return r.normalize("NFKD")}function bb(r){let e=xb(r),t=e.split(" ");if(![12,15,18,21,24].includes(t.length))throw new Error("Invalid mnemonic");return{nfkd:e,words:t}}function qp(r){
if(jo(r),![16,20,24,28,32].includes(r.length))throw new RangeError("invalid entropy length")}var jp=r=>{let e=8-r.length/4;return Dp(r)[0]>>e<<e};function Kp(r){if(!Array.isArray(r)||r.length!==2048||typeof r[0]!="string")throw new TypeError("Wordlist: expected array of 2048 strings");r.forEach(
e=>{if(typeof e!="string")throw new TypeError("wordlist: non-string element: "+e);if(!Fp(e))throw new TypeError("wordlist: expected well-formed Unicode string")})}function vb(r,e){Kp(e);let t=new Uint8Array(
r.length+1);t.set(r),t[r.length]=jp(r);let n=[],s=0,o=0;for(let i of t)s=s<<8|i,o+=8,o>=11&&(o-=11,n.push(e[s>>>o&2047]),s&=(1<<o)-1);return n}function kb(r,e){Kp(e);let t=r.length/3*4,n=new Uint8Array(
t+1),s=0,o=0,i=0;for(let c of r){let f=e.indexOf(c);if(f===-1)throw new Error("Unknown word: "+c);for(s=s<<11|f,o+=11;o>=8;)o-=8,n[i++]=s>>>o&255;s&=(1<<o)-1}o>0&&(n[i]=s<<8-o);let a=n.subarray(0,t);if(n[t]!==
jp(a))throw new Error("Invalid checksum");return Uint8Array.from(a)}function Ou(r,e){let{words:t}=bb(r),n=kb(t,e);return qp(n),n}function $p(r,e){return qp(r),vb(r,e).join(yb(e)?"\u3000":" ")}function Wp(r,e){
try{Ou(r,e)}catch{return!1}return!0}var Ko=Object.freeze(`abandon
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
`));var $o=12,Sb=4,Eb=/\u00ad|\u200c|\u200d|\u2060/g;function ja(r){return(r.match(/[a-zA-Z]+/g)??[]).map(e=>e.toLowerCase())}function Gp(r){return Ko.find(e=>e===r||r.length>=Sb&&e.startsWith(r))}function Ab(r){
return r.split(/[\r\n]/).map(t=>t.slice(t.lastIndexOf(":")+1)).filter(t=>ja(t).length>0&&ja(t).every(Gp)).join(`
`)}var qs=class extends Error{name="PhraseError"},Or=class r{#e;constructor(e){this.#e=Ze(e)}static random(e){return new r(Ts(16).map((t,n)=>n<15?t:t&-2|Number(e)))}static parse(e){let t=e.normalize("\
NFKD").replace(Eb,""),n=ja(t).length,s=n>$o?Ab(t):t,o=ja(s);if(o.length!==$o)throw new qs(`a recovery phrase has ${$o} words, and this has ${n}`);let i=(s.match(/[0-9]+/g)??[]).map(Number),a=o.flatMap(
(f,l)=>o[i.indexOf(l+1)]??[]),c=(i.length===$o&&a.length===$o?a:o).map((f,l)=>{let u=Gp(f);if(!u)throw new qs(`word ${l+1} is not one that a recovery phrase can have; check its spelling`);return u});if(!Wp(
c.join(" "),Ko))throw new qs("a word of the recovery phrase is wrong, or two have changed places");return new r(Ou(c.join(" "),Ko))}words(){return $p($e(this.#e),Ko)}get isAdded(){return Number.parseInt(
this.#e.slice(-1),16)%2===1}recovery(){return new Ot(b.recoverySeed(this.#e))}signing(e){return new Ot(b.signingSeed([this.#e,e]))}};var zp=M({first:S,signing:S,certificate:B($t),escrow:B(Ji)}),Ob={NeedsPhrase:"this takes your recovery key; give your recovery phrase",OtherPhrase:"that is not this user's recovery phrase; check the w\
ords, and whose they are",NeedsHome:"this phrase was added to an earlier key, which your home keeps; name your home",NoAccount:"that home has no account for this phrase; check the words and the home",
OtherRecovery:"you have a recovery key already; it cannot be changed",Outdated:"your home knows a later key of yours, or another recovery key; restore this device from your phrase",Exhausted:"the key \
has been replaced too often; make a new identity",PartialList:"the list of your groups may not be whole, and an earlier key still works in any that it lacks"},Je=class extends Error{failure;name="KeyE\
rror";constructor(e){super(Ob[e]),this.failure=e}};function Ka(r){return Wh($e(b.sealingKey(r.exportSeed())),new Uint8Array(12))}function Vp(r,e,t){return{number:e,bytes:Ka(t).encrypt(se(Ul,r))}}function Xp({
bytes:r},e){try{return[Ie(Ul,Ka(e).decrypt(r))]}catch{return[]}}var Ht=class r{phrase;#e;#t;first;public;certificate;constructor(e,t){this.phrase=t,this.#e=e,this.first=new Ot(e.first),this.#t=e.signing===
e.first?this.first:new Ot(e.signing),this.public=this.first.public,this.certificate=e.certificate}static generate(){return r.restore(Or.random(!1),null)}static import(e){let t=e.trim(),n=t.length===64;
return new r(n?{first:t,signing:t,certificate:null,escrow:null}:Ie(zp,$e(t)),null)}static restore(e,t){let n=e.recovery(),s=t?.notes.flatMap(a=>Xp(a,n)).find(a=>a.kind==="First"),o=e.isAdded?s&&new Ot(
s.value):e.signing(0);if(!o)throw new Je(t?"NoAccount":"NeedsHome");let i=r.of(o,e,t?.certificate.number??0);if(t&&t.certificate.signature!==i.certificate?.signature)throw new Je("NoAccount");return i}static of(e,t,n){
let[s,o,i]=[e.public,t.recovery(),n===0?e:t.signing(n)],a={recovery:o.public,appointment:e.sign(b.appointment([s,o.public])),number:n,key:i.public,signature:o.sign(b.certificate({user:s,number:n,key:i.
public}))},c=t.isAdded?Vp({kind:"First",value:e.exportSeed()},null,o):null;return new r({first:e.exportSeed(),signing:i.exportSeed(),certificate:a,escrow:c},t)}export(){return Ze(se(zp,this.#e))}withRecovery(){
if(this.certificate)throw new Je("OtherRecovery");return r.of(this.first,Or.random(!0),0)}unlocked(e){if(e.recovery().public!==this.certificate?.recovery)throw new Je("OtherPhrase");return new r(this.#e,
e)}replacement(e){if(!this.phrase)throw new Je("NeedsPhrase");let t=Math.max(e,this.keys.number)+1;if(t>=2**32)throw new Je("Exhausted");return r.of(this.first,this.phrase,t)}get keys(){let{certificate:e}=this;
return{recovery:e&&b.appointment([this.public,e.recovery]).slice(0,32),number:e?.number??0}}get credential(){return this.certificate?.number?this.certificate:null}signerOf({kind:e},t){if(this.credential)
return{kind:"Certified",value:this.credential};let n=t&&(e==="Create"||e==="Join")&&this.keys.recovery;return n?{kind:"Appointing",value:n}:{kind:"First"}}sign(e){return this.#t.sign(e)}signed(e,t){return this.#t.
signed(e,t)}vault(e){let{certificate:t,escrow:n}=this.#e;if(!t)return null;let s=e.map(o=>Vp(o,t.number,this.#t));return{user:this.public,certificate:t,notes:n?[n,...s]:s,groups:[],markers:null,gap:null,
residence:null}}sealMarkers(e){return Ka(this.#t).encrypt(Rp(e))}openMarkers(e){try{return Tp(Ka(this.#t).decrypt(e))}catch{return[]}}open(e){return e.notes.flatMap(t=>{let n=t.number===0?this.first:t.
number&&this.phrase?.signing(t.number);return n?Xp(t,n):[]})}};var E={vaultNotes:1024,vaultHomes:16,noteBytes:512,frameBytes:48<<20,deadlineS:300,bodyBytes:61440,format1BodyBytes:32768,labelBytes:64,streamNameBytes:200,valueBytes:1024,keys:128,keysBytes:8192,purgeRanges:256,
missingRanges:2048,purgePositions:1024,slowS:86400,entries:256,offers:256,pageOthers:64,namedUsers:1024,pagesWeight:2<<20,slots:4096,ownSlots:1024,records:1024,overruledBytes:16384,leftOrders:1024,handedRecords:32,
mandateHeads:4096,mandateStatements:64,mandateHomes:4,hints:8,addresses:8,addressBytes:255,pasteBytes:65536,firstStatusMs:150,statusPeriodMs:1e3,idleStatusPeriodMs:3e4,idleStatusRepeatMs:6e3};function et(r,e){
return r.length<=e&&br(r).length<=e}function js(r,e=Ls){let t=e===vr?E.format1BodyBytes:E.bodyBytes;switch(r.kind){case"Message":return et(r.content_type,E.labelBytes)&&r.body.length<=t;case"Create":return et(
r.name,E.streamNameBytes)&&et(r.profile.name,E.labelBytes);case"Join":return et(r.profile.name,E.labelBytes);case"SetProfile":return et(r.value.name,E.labelBytes);case"SetName":return et(r.value,E.labelBytes);case"\
Set":return Mb(r.value);case"Purge":return r.ranges.length<=E.purgeRanges;case"Missing":return r.ranges.length<=E.missingRanges;default:return!0}}function Mb(r){switch(r.kind){case"Name":return et(r.value,
E.streamNameBytes);case"Topic":return et(r.value,E.valueBytes);case"Rule":return r.value.kind!=="SlowS"||r.value.value<=E.slowS;case"Key":return et(r.name,E.labelBytes)&&(r.value?.length??0)<=E.valueBytes;default:
return!0}}function Yp(r){let e=[...r].reduce((t,[n,s])=>t+br(n).length+s.length,0);return r.size<=E.keys&&e<=E.keysBytes}var Rb=r=>Object.freeze(r());function Tb(r){return r instanceof Uint8Array||ArrayBuffer.isView(r)&&r.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in r&&r.BYTES_PER_ELEMENT===1}function Lb(r){if(!Tb(
r))throw new TypeError("Uint8Array expected")}function Ib(r,e){if(typeof e!="string")throw new TypeError(`${r}: string expected`);return!0}function _b(r,e="number"){if(typeof r!="number")throw new TypeError(`${e}: expected number, got ${typeof r}`);
if(!Number.isSafeInteger(r))throw new RangeError(`${e}: expected safe integer, got ${r}`)}function Cb(...r){let e=o=>o,t=(o,i)=>a=>o(i(a)),n=r.map(o=>o.encode).reduceRight(t,e),s=r.map(o=>o.decode).reduce(t,e);return{encode:n,decode:s}}function Bb(...r){return Cb(...r)}var Nb=(()=>{let r=[];for(let e=0;e<40;e++)r.push(2**e);return r})();var Zp=(()=>{try{let r=new TextDecoder;return r.decode(Uint8Array.of(65,48,43,127))==="A0+\x7F"?r:void 0}catch{return}})(),Mu=8192;function Hb(r){let e=r.length;if(Zp!==void 0&&e>=12)return Zp.decode(
r);if(e<=Mu)return String.fromCharCode.apply(null,r);let t="";for(let n=0;n<e;n+=Mu)t+=String.fromCharCode.apply(null,r.subarray(n,n+Mu));return t}function Pb(r){if(_b(r),r<=0||r>8)throw new RangeError(
"radix2: bits should be in (0..8]");let e=Nb[r]-1;return{encode:t=>{Lb(t);let n=t.length,s=new Uint8Array(Math.ceil(n*8/r)),o=0,i=0,a=0;for(let c=0;c<n;)for(c+2<n?(o=o<<24|t[c]<<16|t[c+1]<<8|t[c+2],i+=
24,c+=3):(o=(o<<8|t[c])&65535,i+=8,c++);i-=r,s[a++]=o>>i&e,!(i<r););return i>0&&(s[a]=o<<r-i&e),s},decode:t=>{let n=t.length,s=new Uint8Array(Math.floor(n*r/8)),o=0,i=0,a=0;for(let c=0;c<n;c++)for(o=(o<<
r|t[c])&65535,i+=r;i>=8;i-=8)s[a++]=o>>i-8&255;if(o=o<<8-i&255,i>=r)throw new Error("Excess padding");if(o>0)throw new Error(`Non-zero padding: ${o}`);return s}}}function Ub(r,e){let t=r.length;if(t>128)
throw new Error("alphabet: max 128 letters");let n=new Uint8Array(t),s=new Int8Array(128).fill(-1);for(let o=0;o<t;o++){let i=r.charCodeAt(o);if(r.codePointAt(o)!==i||i>127)throw new Error("alphabet: \
single-char ASCII letters only");n[o]=i,s[i]=o}if(e!==void 0)for(let o of Object.keys(e)){let i=o.charCodeAt(0),a=s[e[o].charCodeAt(0)];if(o.length!==1||i>127||a===void 0||a===-1)throw new Error(`alph\
abet: invalid alias ${o}`);s[i]=a}return{encode:o=>{let i=new Uint8Array(o.length);for(let a=0;a<o.length;a++){let c=o[a],f=n[c];if(f===void 0)throw new Error(`alphabet.encode: invalid digit ${c}`);i[a]=
f}return Hb(i)},decode:o=>{Ib("decode",o);let i=o.length,a=new Uint8Array(i);for(let c=0;c<i;c++){let f=o.charCodeAt(c),l=f<128?s[f]:-1;if(l===-1)throw new Error(`Unknown letter "${o[c]}". Allowed: ${r}`);
a[c]=l}return a}}}var Ks=Rb(()=>Bb(Pb(6),Ub("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_")));var Db=M({group:S,tenure:I,hints:T(We),invites:T(le(S,S))}),Jp=le(gt,Db),Fb=[1,2,3],$a="guildhall:",Qp=4,qb={Scheme:`this is not an invite: an invite starts with "${$a}"`,Damaged:"this invite is cut s\
hort or mistyped: copy it again",Version:"this invite is for another version of Guildhall",TooLarge:"this invite is beyond the limits of one"},zr=class extends Error{failure;name="LinkError";constructor(e){
super(qb[e]),this.failure=e}};function em(r){return Ks.encode(Kt(r,$e(b.link(r)).subarray(0,Qp)))}function Wa(r){let{last:e,web:t=null}=r,n=e?[se(S,e),...t===null?[]:[se(xe,t)]]:[];return $a+em(Kt(se(
Jp,[1+n.length,r]),...n))}function Sn(r){if(!et(r,E.pasteBytes))throw new zr("TooLarge");let e=r.split(new RegExp($a,"i"));if(e.length<2)throw new zr("Scheme");for(let t of e.slice(1).reverse()){let n=jb(
t);if(n)return n}throw new zr("Damaged")}function jb(r){let e=r.replace(/[^\w-]/g,""),n=Ks.decode(e.padEnd(4*Math.ceil(e.length/4),"A")).subarray(0,Math.floor(e.length*6/8)),s=n.subarray(0,-Qp);if(s.length>
0&&!Fb.includes(s[0]??0)&&em(s)===e)throw new zr("Version");let o=Kb(n);if(!o||!($a+e).startsWith(Wa(o)))return null;if(o.hints.length>E.hints||!o.hints.every(Gt)||o.invites.length>E.entries)throw new zr(
"TooLarge");if(!et(o.web??"",E.addressBytes))throw new zr("TooLarge");return o}function Kb(r){try{let e=new nr(r),[t,n]=Jp.read(e);return{...n,last:t===1?null:S.read(e),web:t<3?null:xe.read(e)}}catch{
return null}}function $b(r){let[,e,t]=/^([!-+\--~]+):(\d+)$/.exec(r)??[];return!e||r.length>E.addressBytes||Number(t)>65535?null:{host:e.replace(/^\[(.*)\]$/,"$1"),port:Number(t)}}function Gt({addresses:r}){
return r.length>=1&&r.length<=E.addresses&&r.every($b)}var Wb=7168;function $s(r){return r.kind==="Loss"&&r.value.order===null}function Yn(r){return r.kind==="Loss"&&r.value.order?.value.overrules||null}function Vr(r){return r.kind==="Loss"&&r.value.order?.
value.settles||null}function Wo({group:r,lastStrong:e},t){return{version:pn,group:r,after:e,server:t,overrules:null,settles:null}}function Ru(r,e){let t=r?.settles?.owner_keys.at(-1)??e.provisions.owner_key;
return r?.overrules??{owner:r?.settles?.owner??e.owner,owner_key:t}}function tm(r,e){if(x(e.kind!=="Genesis","Chain.Link"),e.kind==="Handoff")return Gb(r,e);if(e.kind==="Loss")return zb(r,e);if(e.kind===
"Amendment")return Vb(r,e);let[{change:t,witness:n},{provisions:s,current:o}]=[e,r],{owner:i}=t.value,a=()=>Mt(s.owner_key,b.ownerChange,t)&&Nt(o.key,b.witness(t),n);return{named:t.value,holds:a,owner:i,
provisions:{...s,owner_key:i}}}function Gb({provisions:r,tenures:e,current:t},{succession:n,release:s}){let{order:o,key:i}=n.value,{server:a,tenure:c}=o.value;x(c===e.length,"Chain.Link");let f=()=>Mt(
r.owner_key,b.order,o)&&Mt(a,b.succession,n)&&Nt(t.key,b.release(n),s),l=r.standby===a?null:r.standby,u={server:a,key:i,loss:t.loss,copied:null};return{named:o.value,holds:f,begins:u,provisions:{...r,
standby:l}}}function zb(r,e){let{group:t,last:n,provisions:s,tenures:o,current:i}=r,{tenure:a,server:c,key:f,number:l,copied:u,order:d,entrustment:h}=e.value,[{owner:p,owner_key:m},{overrules:g,settles:y}]=[
Ru(d?.value,r),{...d?.value}],w=l>i.loss&&l<=r.records.length+Wb;if(x(a===o.length&&w&&!(g&&y),"Chain.Link"),d){let U=b.lossOrder(Wo(r,c)),L=h!==null||s.standby===c||o.some(J=>J.server===c);x(L&&b.lossOrder(
{...d.value,overrules:null,settles:null})===U,"Chain.Link")}else x(s.has_standing_order&&!s.standby&&i.server===c,"Chain.Link");let k={version:pn,group:t,previous:n,tenure:a,server:c},v=()=>Mt(c,b.loss,
e)&&(!d||Mt(m,b.lossOrder,d))&&(h===null||Nt(i.key,b.entrustment(k),h)),A={server:c,key:f,loss:l,copied:u},R=s.has_standing_order&&(g?.has_standing_order??y?.keeps_standing_order??!0);return{named:e.value,
holds:v,begins:A,owner:p,provisions:{owner_key:m,has_standing_order:R,standby:null}}}function Vb({provisions:r,current:e},{amendment:t,consent:n,witness:s}){let{change:o}=t.value,i=o.kind==="Standby"?
o.value:null;x(i===null==(n===null),"Chain.Link");let a=()=>Mt(r.owner_key,b.amendment,t)&&Nt(e.key,b.amendmentWitness([t,n]),s)&&(i===null||n===null||Nt(i,b.consent(t),n)),c={StandingOrder:"has_stand\
ing_order",Standby:"standby",OwnerKey:"owner_key"}[o.kind];return{named:t.value,holds:a,provisions:{...r,[c]:o.value}}}function Xr(r){return r.flatMap(e=>e.kind==="Genesis"?b.charter(e.charter.value):e.kind==="Handoff"?b.order(e.succession.value.order.value):e.kind==="Owner"?b.ownerChange(e.change.value):e.kind==="Ame\
ndment"?b.amendment(e.amendment.value):e.value.order?b.lossOrder(e.value.order.value):[])}function Ga(r){if(r.kind==="Genesis")return[r.charter.value.owner];if(r.kind==="Owner")return[r.change.value.owner];
let e=r.kind==="Amendment"?r.amendment.value.change:null,t=e?.kind==="OwnerKey"?e.value:Yn(r)?.owner_key;return t?[t]:Vr(r)?.owner_keys??[]}function rm(r){return r.records.flatMap(Ga).filter((e,t,n)=>e!==
n[t-1])}function za(r,e){let[t,n]=[rm(r),rm(e)];return n.every((s,o)=>s===t[o])?t.slice(n.length):null}function Yr(r,e){let t=r.partsFrom(e),n=t!==null&&[r,e].some(o=>o.records[t]?.kind==="Loss"),s=Xr(
e.records).at(-1);return r.provisions.owner_key===e.provisions.owner_key||n&&za(r,e)!==null||Xr(r.records).some(o=>o===s)}function Tu(r,e){let[t,n]=[r.contest(e),r.partsFrom(e)];if(t!=="Undecided"||n===
null)return t==="Longer"||t==="Wins";let s=nm(e,n)>nm(r,n);return r.provisions.owner_key===e.provisions.owner_key?s:Yr(e,r)||s&&!Yr(r,e)&&!om(r,n)}function sm(r,e){return r.contest(e)==="Undecided"&&(Tu(
r,e)||Yr(r,e))}function om(r,e){let t;return r.records.some((n,s)=>(t=Ga(n).at(-1)??t,s>=e&&Vr(n)!==null&&t===r.provisions.owner_key))}function nm(r,e){let t=r.records.slice(e).filter(c=>!$s(c)),n=t.findLast(
c=>c.kind==="Loss")?.value.number??0,s=t.flatMap(c=>c.kind==="Loss"?b.record(c):Xr([c])),o=r.tenures.findLastIndex(({record:c})=>r.hashes.indexOf(c)<e),i=new Set(r.tenures.slice(o).map(({server:c})=>c)).
size>1;return[...[Number(om(r,e)),n,Number(i),s.length].map(c=>`${c}`.padStart(10,"0")),...s].join()}var im=4;function am(r,e){let t=e.flatMap(o=>{let i=r.partsFrom(o),a=Yr(o,r)&&!Yr(r,o)&&za(o,r)||[];return i===null?[]:{rival:o,fork:i,keys:a}}),[n]=t.sort((o,i)=>i.keys.length-o.keys.length),s=n?.keys.
length?n.rival:r;return{left:Xb(r,t),carried:Yb(r,t,s),owner:s.owner,owner_keys:n?.keys??[],keeps_standing_order:t.every(({rival:o})=>!Yr(s,o)||o.provisions.has_standing_order)}}function Xb(r,e){let t=e.
flatMap(({rival:s,fork:o})=>{let i=s.records.slice(o);return[...[...Xr(i).reverse(),...Lu(i).flatMap(a=>a.left)].entries()]});return[...new Set(t.sort(([s],[o])=>s-o).map(([,s])=>s))].slice(0,Math.ceil(
um(r)/im))}function Yb(r,e,t){let n=Math.floor(Xa(r)/im);return e.flatMap(({rival:s,fork:o})=>{let i=s.records.findLastIndex(c=>Ga(c).length>0);if(i<o||s.provisions.owner_key!==t.provisions.owner_key)
return[];let a=se(T(yt),s.records.slice(o,i+1));return a.length>n&&s.last!==t.last?[]:(n-=a.length,{shared:o,records:a})})}function cm(r,{left:e,carried:t,owner:n,owner_keys:s},o){if(e.length>um(r)||dm(
t)>Xa(r))return!1;let[i,a]=[t.map(o),s.at(-1)??r.provisions.owner_key];if(!i.every(f=>f?.provisions.owner_key===a))return!1;if(s.length===0)return n===r.owner;let[c]=i;return c?.owner===n&&Yr(c,r)&&`${za(
c,r)}`==`${s}`}function fm(r,e,t){let n=Xr(e.records).at(-1);return!!n&&r.left.includes(n)&&(lm(r,n)||Yr(t(),e))}function lm({carried:r},e){let t=r.flatMap(Va);return Xr(t).includes(e)||Lu(t).some(n=>lm(
n,e))}function Va(r){return Ie(T(yt),r.records)}function Xa({records:r}){let e=r.flatMap(t=>Yn(t)??Vr(t)?.carried??[]);return E.overruledBytes-dm(e)}function um({records:r}){return E.leftOrders-Lu(r).
reduce((e,t)=>e+t.left.length,0)}function dm(r){return r.reduce((e,t)=>e+t.records.length,0)}function Lu(r){return r.flatMap(e=>Vr(e)??[])}function hm(r){return r}var Iu=2,Mr=class r{group;records;owner;provisions;tenures;current;hashes;constructor(e,t,n,s,o,i,a){this.group=e,this.records=t,this.owner=n,this.provisions=s,this.tenures=o,this.current=i,this.hashes=
a}static verify(e,t){x(t.length<=E.records,"Chain.TooLong");let[n,...s]=t;x(n?.kind==="Genesis"&&b.record(n)===e,"Chain.Genesis");let{charter:o,key:i,signature:a}=n,{version:c,owner:f,server:l}=o.value,
u={owner_key:f,has_standing_order:c===Iu,standby:null};x(c===pn||u.has_standing_order,"Chain.Version");let d={number:0,server:l,key:i,owner:f,record:e,loss:0,copied:null};return new r(e,[n],f,u,[d],d,
[e]).extend(s,[()=>Mt(f,b.charter,o)&&Nt(l,b.founding([o,i]),a)])}static merge(e,t,{skipped:n,records:s}){return x(n<=(t?.records.length??0),"Chain.Link"),t?(x(n+s.length<=E.records,"Chain.TooLong"),x(
t.fork({skipped:n,records:s})===null,"Chain.Conflict"),t.extend(s.slice(t.records.length-n),[])):r.verify(e,s)}get last(){return this.hashes.at(-1)??this.group}has(e){return this.hashes.includes(e)}continues(e){
return this.tenures.findLast(t=>t.record===e)?.loss===this.current.loss}get epoch(){let e=this.tenures.find(({loss:t})=>t===this.current.loss)??this.current;return Number.parseInt(e.record.slice(0,8),
16)}followedBy(e){try{return r.merge(this.group,this,{skipped:this.records.length,records:e})}catch(t){if(t instanceof Le)return null;throw t}}rival(e){let t=this.fork(e);if(!t)return null;let n=e.records.
slice(t-e.skipped),[s,o]=[this.records[t],n[0]],i=this.upTo(t),a=i.followedBy(n);if(!a||!s||!o)return null;if(s.kind==="Loss"||o.kind==="Loss")return{chain:a,signer:i.current,evidence:null};let c=se(wn,
{kind:"Branches",group:this.group,records:i.records,first:s,second:o});return{chain:a,signer:i.current,evidence:c}}contest(e){let t=this.partsFrom(e);if(t===null)return e.records.length>this.records.length?
"Longer":"Known";let[n,s]=[this,e].map(i=>i.records.slice(t).every($s));if(!n&&e.overrules(this,t))return"Wins";if(!n)return s||this.overrules(e,t)?"Loses":"Undecided";let o=e.current.loss-this.current.
loss;return!s||o>0||o===0&&e.last>this.last?"Wins":"Loses"}partsFrom(e){let t=this.hashes.findIndex((n,s)=>n!==(e.hashes[s]??n));return t<0?null:t}get lastStrong(){return this.hashes[this.records.map(
$s).lastIndexOf(!1)]??this.group}overrules(e,t){let{lastStrong:n}=e,s=(o,i)=>{let a=i>=t&&Vr(o);return a&&fm(a,e,()=>this.upTo(i+1))};return pm(this.records.slice(t)).some(o=>b.record(o)===n)||this.records.
some(s)}admitsOverruling(e){let t=e.records.length<=Xa(this)?this.carriedRival(e):null;return t?.owner===e.owner&&t.provisions.owner_key===e.owner_key&&t.provisions.has_standing_order===e.has_standing_order&&
(this.records.slice(e.shared).every($s)||this.provisions.owner_key===e.owner_key)}carriedRival(e){try{let[t,n]=[e.shared,Va(e)];return t>0&&this.fork({skipped:t,records:n})===t?this.upTo(t).followedBy(
n):null}catch(t){if(t instanceof Le)return null;throw t}}fork({skipped:e,records:t}){let n=this.hashes.slice(e,e+t.length),s=t.slice(0,n.length).findIndex((o,i)=>b.record(o)!==n[i]);return s<0?null:e+
s}upTo(e){let t=r.verify(this.group,this.records.slice(0,1));return this.records.slice(1,e).reduce((n,s)=>n.link(s,[]),t)}extend(e,t){let n=e.reduce((s,o)=>{let i=Yn(o);x(!i||s.admitsOverruling(i),"Ch\
ain.Link");let a=Vr(o);return x(!a||cm(s,a,c=>s.carriedRival(c)),"Chain.Link"),s.link(o,t)},this);return x(t.every(s=>s()),"Chain.Signature"),n}link(e,t){let{named:n,holds:s,begins:o,owner:i=this.owner,
provisions:a}=tm(this,e);x(n.group===this.group&&n.previous===this.last,"Chain.Link"),x(n.version===pn,"Chain.Version"),t.push(s);let c=b.record(e),f=o?{...o,number:this.tenures.length,owner:i,record:c}:
this.current,l=o?[...this.tenures,f]:this.tenures,[u,d]=[[...this.records,e],[...this.hashes,c]];return new r(this.group,u,i,a,l,f,d)}};function pm(r){return r.flatMap(t=>Yn(t)??[]).map(Va).flatMap(t=>[
...t,...pm(t)])}function Ya(r){let{hint:e,name:t,web:n}=r.value;return Gt(e)&&et(t,E.labelBytes)&&et(n??"",E.addressBytes)&&Mt(e.server,b.card,r)?r:null}var re=class extends AggregateError{name="Unreachable";constructor(e){super(e,`no server gave a true answer: ${e.map(t=>t.message).join("; ")||"no address to call"}`)}},Xe=class extends Error{wasHeard;constructor(e,t,n=!0){
super(`${e}: ${t instanceof Error?t.message:t}`,{cause:t}),this.wasHeard=n}},Rr=class extends Error{constructor(){super("its chain is older than the one asked for")}},Zb={ReadOnly:"only moderators can\
 post here",SlowMode:"slow mode is on here, so wait before you post again",NoCircles:"only moderators can make circles in this group",Guarded:"only the owner can set the retention, purge over 1,024 po\
sitions at once, purge over 1,024 a day that are older than 7 days, or remove the owner of a circle that you are in",InvitePaused:"the invite is paused; try again later, or ask a moderator",InviteBusy:"\
the invite has admitted all that it may for now; try again in a minute",NeedsPhrase:"this takes the owner's recovery phrase; restore this device from the phrase, and give it",GroupClosed:"the group's \
owner has closed it; members can still read it, retract what they wrote, and leave"},Y=class extends Error{refusal;name="Refused";constructor(e){super(Zb[e]??`the group's authority refused: ${e}`),this.
refusal=e}},cr=class extends Error{name="NotMember";constructor(){super("you are not a member of this group; to come in, you need an invite to it")}};function Tr(r,e){if(e==="NotMember")return new cr;
let t=new Y(e);return e==="DeadlinePassed"||e==="Unsettled"?new Rt([r],t):t}var Ne=class extends Error{problem;name="Declined";constructor(e){super(`the server declined: ${e.kind}${e.kind==="BadReques\
t"?` ${JSON.stringify(e.value.slice(0,200))}`:""}`),this.problem=e}},Jb={Group:"blocked this group, which its owner can hand to another server",DeletedGroup:"deleted this group",User:"blocked your key",
Key:"heard that your key is replaced; restore it from your phrase, or replace it if you never have"},bt=class extends Ne{block;name="Blocked";constructor(e){super({kind:"Blocked",value:e}),this.block=
e;let t=e.reason&&`, and says ${JSON.stringify(e.reason.slice(0,200))}`;this.message=`the server's operator has ${Jb[e.what]}${t}`}};function Qb(r){switch(r.kind){case"Bytes":return`you have written a\
ll that you may in this group, and have room in ${r.retry_after_s} s`;case"Length":return`you may write at most ${r.bytes_max} bytes at once in this group`;case"Circles":return`you own as many circles\
 as you may in this group, which is ${r.most}`;case"Registrations":return`your address has registered too often, and may again in ${r.retry_after_s} s`}}var pt=class extends Ne{quota;name="OverQuota";constructor(e){
super({kind:"OverQuota",value:e}),this.quota=e,this.message=Qb(e)}},fr=class extends Error{version;name="Incompatible";constructor(e){super(`the server speaks wire version ${e}, and this program versi\
on ${xo}; `+(e<xo?"its operator must upgrade it":"upgrade this program, or reload this page")),this.version=e}},ev=/^format version (\d{1,3}) is not supported; this release speaks version (?!\1\b)(\d{1,3})(;|$)/;
function Gs(r){if(r.kind==="Blocked")return new bt(r.value);if(r.kind==="OverQuota")return new pt(r.value);let e=r.kind==="BadRequest"&&ev.exec(r.value)?.[2];return e?new fr(Number(e)):new Ne(r)}var Pt=class extends Error{name="\
Full";constructor(){super("the server is full; ask its operator for more room")}},Ut=class extends Error{name="Stopped";constructor(){super("the group is stopped: its authority was restored from a bac\
kup or lost two disks, or its chain has a rival branch, so trying again will not help until it is reopened or settled; ask its operator or its owner")}},Rt=class extends Error{entries;name="OutcomeUnk\
nown";constructor(e,t){super("the write may or may not have been saved",{cause:t}),this.entries=e}},Zn=class extends Error{name="PartlyDone";constructor(e){super(`only a part was done: ${e.message}`,{
cause:e})}},De=class extends Error{evidence;name="Forked";constructor(e){super("the group has been shown with two different histories; tell its owner"),this.evidence=e}},Zr=class extends Error{evidence;name="\
OtherBranch";constructor(e){let t=e?"an authority signed two branches of the group's chain":"the group's chain has two branches";super(`${t}, and the server is on the other; ask for a new link`),this.
evidence=e}},Ws=class extends Error{name="Withheld";constructor(){super("the server held back commits that the group's authority had signed")}};function pr(r){return r.map(({cause:e})=>e)}function Qe(r,e){
return r instanceof Ne&&r.problem.kind===e}function Za(r){let[e]=pr(r),t=n=>[Le,Ws,Zr].some(s=>n instanceof s)||n instanceof Y&&n.refusal==="WrongHome";return pr(r).some(t)?"Lied":e instanceof Ne&&e.problem.
kind==="Busy"?{Busy:e.problem.retry_after_ms}:e instanceof Rr||Qe(e,"UnknownGroup")?"Behind":e instanceof fr||e instanceof Ne&&!Qe(e,"Unavailable")?"Declined":r.some(n=>n instanceof Xe&&n.wasHeard)?"U\
navailable":"Unreachable"}function Jn(r,e=[]){return pr(e).some(n=>Qe(n,"Stopped"))?new Ut:pr(e).some(n=>Qe(n,"Full"))?new Pt:pr(e).find(n=>n instanceof bt||n instanceof pt)??_u(r)??new re(r)}function _u(r){
let e=pr(r).filter(t=>!Qe(t,"UnknownGroup"));return e.every(t=>t instanceof fr)?e.at(-1):void 0}var mm="/v1/client",Ja=class extends Error{};function tv(r){let{value:e,additions:t}=ph(Rh,r),n=t.get(pa);try{return n?{...e,staples:Ie(Ch,n)}:e}catch{return e}}async function*gm(r,e){let t=[],n=0,s=null;
for await(let o of r){if(e?.(o.length),t.push(o),n+=o.length,n<(s??4))continue;let i=new nr(rv(t,n));for(;i.left>=(s??4);)s===null?(s=i.number(4),x(s<=E.frameBytes,"Malformed")):(yield tv(i.take(s)),s=
null);n=i.left,t=[i.take(n)]}if(s!==null||n>0)throw new Error("the response ended inside a frame")}function rv(r,e){let t=new Uint8Array(e),n=0;for(let s of r)t.set(s,n),n+=s.length;return t}var Go={request:500,tail:2e3},Qn=[3e4,6e4],Cu=[6e4,12e4],En=5e3,ec=[1500,2e3],tc=5e3;function Lr(r){return 2e3<<Math.min(r,3)}function Bu(r,e=En){return Math.min(20*2**Math.max(r-1,0),e)}function Nu(r,e){
return Math.floor(r*e/65536)}var Qa=class{now;random;group;decisions=[];wake=1/0;constructor(e,t,n){this.now=e,this.random=t,this.group=n}decide(e){this.decisions.push([this.group,e])}hasCome(e){return e>
this.now&&(this.wake=Math.min(this.wake,e)),e<=this.now}after([e,t]){return this.now+e+Nu(t-e,this.random)}afterBackoff(e,t){let n=Bu(e,t),s=Math.max(n-En*4/5,0);return this.after([s,n-s])}};var Hu=2**31-1;function Tt(r,e){return Ir(new Promise(()=>{}),r,e).then(()=>{})}function Ir(r,e,t){return new Promise((n,s)=>{let o=c=>f=>{clearTimeout(a),t.removeEventListener("abort",i),c(f)},i=()=>o(
s)(t.reason),a=setTimeout(o(n),Math.min(Math.max(e,0),Hu),null);t.addEventListener("abort",i),r.then(o(n),o(s)),t.aborted&&i()})}async function ct(r,e,t){t.throwIfAborted();let n=new AbortController;try{
return await Ir(Promise.race(r(n.signal)),e,t)}finally{n.abort()}}function F(){return new AbortController().signal}function es(r,e){return Bu(r,e)*Math.random()}function rc(r,e){return Tt(es(r,3e4),e).
catch(()=>{})}async function nc(r,e,t){for(let n=-1/0;r()>n;){n=r();for(let s of[n-performance.now(),e(),0])r()<=n&&await Tt(s,t)}}var Pu={first:350,margin:100,page:1e4},ts=E.statusPeriodMs*1.5,sc=class{rtt=null;lastBytes=new Map;open=new Set;timeoutMs(e="live"){return e==="history"?Pu.page-ts:this.rtt?this.rtt.smoothed+Math.max(
this.rtt.variation*4,Pu.margin):Pu.first}sample(e){let t=Math.min(e,this.timeoutMs()*2),{smoothed:n,variation:s}=this.rtt??{smoothed:t,variation:t*2/3};this.rtt={smoothed:(n*7+t)/8,variation:(s*3+Math.
abs(n-t))/4}}},oc=class{path;dueAt;own=new AbortController;address;outcome;isLate=!1;byteBefore;constructor(e,t,n,s,o){this.path=e,this.dueAt=o;let{own:i}=this;this.address=n.address,this.byteBefore=e.
lastBytes.get(n.address),e.open.add(this),i.signal.addEventListener("abort",()=>e.open.delete(this)),s.signal.addEventListener("abort",()=>i.abort(s.signal.reason),{signal:i.signal}),this.outcome=this.
run(t,{...n,signal:i.signal},s)}get heardAt(){let e=this.path.lastBytes.get(this.address);return e&&e!==this.byteBefore?e.at:-1/0}async run(e,t,{heard:n,isInterim:s}){let[{path:o,address:i},a]=[this,performance.
now()],c=u=>{o.sample(u),this.dueAt=Math.max(this.dueAt,performance.now()+2*u+E.firstStatusMs)},[f,l]=[0,!1];try{let u=gm(e.call({...t,connected:c}),h=>{f++===0&&t.lane==="live"&&o.sample(performance.
now()-a),o.lastBytes.set(i,{at:performance.now()}),l||n?.(h)}),d=async(h,p,m)=>{let g=performance.now()+h+ts-E.statusPeriodMs,y=()=>Math.max(g,this.heardAt+ts),w=async v=>{for(let A=-1;A!==f;await m(v))
await ct(R=>[nc(y,()=>o.timeoutMs(),R),p(R)],1/0,v),A=f},k=await ct(v=>[u.next(),w(v)],1/0,t.signal);if(!k)throw new Error("the tail fell silent");return k.value??null};for(;;){let{value:h}=await u.next();
if(t.signal.throwIfAborted(),!h)throw new Error("the response had no answer");if(h.kind==="Problem"&&h.value.kind==="Unavailable")throw Gs(h.value);if(l=!s?.(h,i)&&h.kind!=="Status",l)return{address:i,
first:h,next:d}}}catch(u){return this.own.abort(),new Xe(i,u,f>0)}}};var wm={bytesPerSecond:16e3,mostSeconds:4},nv=256,zs=class extends Error{},ic=class{transport;hasHome;links=new Map;constructor(e,t){this.transport=e,this.hasHome=t}to(e,t){let n=t.filter(a=>a.server===
e),s=[...new Set(n.flatMap(a=>this.transport.addresses(a)))],o=`${e}@${s}`;this.links.size>=nv&&!this.links.has(o)&&this.links.clear();let i=this.links.get(o)??new zo(this.transport,e,s,this.hasHome);
return this.links.set(o,i),i}},zo=class r{transport;server;addresses;isCrowded;path=new sc;order=[];preferred=0;constructor(e,t,n,s=!1){this.transport=e,this.server=t,this.addresses=n,this.isCrowded=s;
let o=Math.floor(Math.random()*4294967295);for(let i=[...n];i.length>0;)i.push(...i.splice(0,o%i.length)),o=Math.floor(o/i.length),this.order.push(...i.splice(0,1))}at(e){return new r(this.transport,this.
server,[e])}avoid(e){this.order[this.preferred]===e&&(this.preferred=(this.preferred+1)%this.order.length)}disconnect(e=this.addresses){for(let t of e)this.transport.disconnect?.(this.server,t)}async call(e,t){
let n=t.wanted?[se(le(gt,st),[pa,se(_h,t.wanted)])]:[],s=Kt(Uint8Array.of(xo),se(Lh,e),...n),o=new Set,i=async a=>{for(let c=performance.now()+ym(s);;c=performance.now())await this.untilSilent(o,()=>c+
ts,t,a),t.silent?.()};try{return await ct(c=>[this.ask(s,o,t,c),i(c)],1/0,t.signal)}finally{for(let a of o)a.own.abort(),t.isErrand&&a.heardAt<0&&this.avoid(a.address)}}async ask(e,t,n,s){let[{path:o,
server:i},{lane:a="live",isErrand:c,isUrgent:f}]=[this,n],l=new Map;for(let u=0,d=0;;){let p=[...this.order.slice(this.preferred),...this.order.slice(0,this.preferred)].find(w=>!l.has(w)&&![...t].some(
({address:k})=>k===w)),m;if(p!==void 0){let w=((o.rtt?E.firstStatusMs:0)+o.timeoutMs())*2**Math.min(u,2),k=c?1/0:this.isCrowded&&!f||a==="history"?ts:w-o.timeoutMs(),v=performance.now()+ym(e)+k,A=new oc(
o,this.transport,{server:i,address:p,lane:a,body:e},n,v);t.add(A),m=A}else if(t.size>0)l.clear(),m={dueAt:performance.now()+es(++d,2*E.statusPeriodMs),isLate:!1};else throw new re([...l.values()]);let g=w=>this.
untilSilent(t,()=>m.dueAt,n,w),y=await ct(w=>[...[...t].map(k=>k.outcome.then(()=>k)),g(w)],1/0,s);if(y){let w=await y.outcome;if(t.delete(y),!(w instanceof Xe))return this.win(w,t);if(this.avoid(y.address),
l.set(y.address,w),c&&w.wasHeard||w.cause instanceof Ja)throw new re([...l.values()])}else p!==void 0&&([m.isLate,u]=[!0,u+1],this.avoid(p))}}untilSilent(e,t,{lane:n},s){let o=({address:a,heardAt:c})=>Math.
max(c+ts,this.transport.inLineUntil?.(this.server,a)??0);return nc(()=>Math.max(t(),...[...e].map(o)),()=>this.path.timeoutMs(n),s)}win(e,t){this.preferred=this.order.indexOf(e.address);for(let{own:n,
address:s,isLate:o,heardAt:i}of t){n.abort();for(let a of this.path.open)o&&i<0&&a.address===s&&a.own.abort(new zs);this.disconnect([s])}return e}};function ym({length:r}){return Math.min(Math.floor(r/
wm.bytesPerSecond),wm.mostSeconds)*1e3}function ac(r){if(r.kind==="Problem")throw Gs(r.value);return r}async function zt(r,e,t,n){let s="Silent",o=()=>{s="Waiting"};try{return await ct(a=>[r({signal:a,
isErrand:!0,heard:o}).then(()=>!0)],e,t)?{outcome:"Answered",errors:[]}:{outcome:s,errors:[new Xe(`${n?.addresses}`,"no answer")]}}catch(i){let a=i instanceof re?i.errors:[new Xe(`${n?.addresses}`,i)];
return{outcome:a.some(({cause:f})=>Qe(f,"Busy")||Qe(f,"Unavailable"))?"Waiting":"Failed",errors:a}}}var fc=2n**40n-1n;function fe(r){return r&fc}function Jr(r){return Number(r>>40n)}function Ae(r,e){return(BigInt(r.loss)<<40n)+e}var cc=r=>r-fe(r),xm=r=>r.every((e,t)=>e>(r[t-1]??-1n)),An=class r{losses;base;static PLAIN=new r(
[],0n);constructor(e,t){this.losses=e,this.base=t}fits(e){return xm([...this.losses.map(cc),this.base])&&xm([0n,...this.losses.map(fe),e])}runs(){let e=[...this.losses,this.base+fc];return e.map((t,n)=>({
start:cc(t)+fe(e[n-1]??0n),end:t}))}position(e){return e>fc?e:cc(this.losses.find(t=>e<fe(t))??this.base)+e}index(e){let t=this.runs().find(({end:n})=>e<n);return t?fe(e>t.start?e:t.start):e}has(e){return this.
runs().some(({start:t,end:n})=>t<=e&&e<n)}survivors({start:e,end:t}){return this.runs().map(n=>({start:n.start>e?n.start:e,end:n.end<t?n.end:t})).filter(n=>n.start<n.end)}renumbered(e){return this.position(
this.index(e))}keptBefore(e){return this.survivors({start:0n,end:e}).at(-1)?.end??0n}lostSince(e,t){let n=this.losses.map(i=>({start:i,end:this.position(fe(i))}));if(e===t&&cc(t)<=this.base)return n.filter(
i=>i.end>e);let[s,o]=[n.at(-1)?.end??0n,t|fc];return[{start:this.keptBefore(e),end:s>o?s:o}]}parting(e){return[0n,...this.losses,...e.losses].map(fe).sort((n,s)=>Number(n-s)).find(n=>this.position(n)!==
e.position(n))??null}};var bm=32,sv=200n,Qr=2n**64n-1n,Vo=M({stream:S,position:_,id:S,tenure:I}),lc=class{streams=new Map;floors=new Map;trees=new Map;superseded=[];of(e){return this.streams.get(e)??[]}all(){return[...this.
streams.values()].flat()}clear(){for(let e of[this.streams,this.floors,this.trees])e.clear()}add(e){if(this.of(e.stream).some(({id:n,isOwn:s})=>s&&n===e.id&&!e.isOwn))return;let t=this.of(e.stream).filter(
({id:n})=>n!==e.id);this.streams.set(e.stream,[...t,e].sort((n,s)=>Number(n.position-s.position))),e.position<this.floor(e.stream)&&this.setFloor(e.stream,e.position)}receive(e,t){this.superseded.includes(
t.id)||(this.removeAncestors(e),this.add(t))}removeAncestors({stream:e,position:t,tree:n}){let s=this.trees.get(e);if(!s)return;let o=this.within(e,s.size,t);if(s.size+BigInt(o.length)!==t)return;let i=o.
reduce((a,{id:c})=>a.push(c),s);i.root()===n&&(this.remove(e,a=>o.includes(a)),this.trees.set(e,i),this.superseded=[...this.superseded,...o.map(({id:a})=>a)].slice(-E.entries))}remove(e,t){let n=this.
of(e).filter(s=>!t(s));if(n.length>0)this.streams.set(e,n);else for(let s of[this.streams,this.floors])s.delete(e)}floor(e){return this.floors.get(e)??0n}setFloor(e,t){t===Qr&&this.trees.delete(e),this.
within(e,0n,t).length>0?this.floors.set(e,t):this.floors.delete(e)}hidden(){return[...this.floors].map(([e,t])=>this.within(e,0n,t))}within(e,t,n){return this.of(e).filter(({position:s})=>t<=s&&s<n)}oldestWindow(e,t,n){
let s=this.within(e,t,n).map(({position:a})=>a),[o=0n]=s,i=s.findLast(a=>a<o+sv);return i===void 0?null:{kind:"From",start:o,count:Number(i-o)+1}}};var vm=4096,ov=M({record:S,position:_}),Sm=M({numberings:T(le(S,M({losses:T(_),base:_}))),aside:T(le(ov,Vo))});function Em(r,e){return(r.current.loss>0||e.current.loss>0)&&!e.continues(r.current.record)}
var uc=class{numberings=new Map;aside=[];numbering(e){return this.numberings.get(e)??An.PLAIN}setAside(e,t){for(let n of t){let s=e.tenures[n.tenure];s&&this.aside.push([{record:s.record,position:Ae(s,
n.position)},n])}this.aside=this.aside.slice(-vm)}follow(e,t,n){let s=this.aside.filter(([o,i])=>i.stream===t&&iv(o,e,n));return s.length>0&&(this.aside=this.aside.filter(o=>!s.includes(o))),{survivors:s.
map(([,o])=>o),rewind:this.renumber(t,n)}}renumber(e,t){let n=this.numbering(e);return t.base>0n?this.numberings.set(e,t):this.numberings.delete(e),km(n,t)}saved(){return{numberings:[...this.numberings],
aside:this.aside}}merge(e,{numberings:t,aside:n}){let s=new Map(t.map(([c,{losses:f,base:l}])=>[c,new An(f,l)])),o={ours:new Map,theirs:new Map},i=e&&Ae(e.current,0n);for(let c of new Set([...s.keys(),
...this.numberings.keys()])){let[f,l]=[this.numbering(c),s.get(c)??An.PLAIN],u=f.base!==i&&(l.base===i||l.base>f.base),d=u?this.renumber(c,l):km(l,f);d!==null&&o[u?"ours":"theirs"].set(c,d)}let a=new Set(
this.aside.map(([,{id:c}])=>c));return this.aside=[...this.aside,...n.filter(([,{id:c}])=>!a.has(c))].slice(-vm),o}};function km(r,e){let t=r.parting(e);return t!==null&&e.position(t)-t<=r.base?e.position(
t):null}function iv({record:r,position:e},t,n){return t.has(r)&&n.has(e)}var Xo=5e3,av=2e3,Vs=class{user;group;isServedAfter;silences=new Map;chain=null;hints=[];web=null;leastTenure=0;wanted=null;hasChangedBranch=!1;evidence=null;isKnownAtHome=!1;changed=()=>{};breaks=0;crossed=(e,t)=>{};signedLookup=null;constructor(e,t,n=()=>!1){
this.user=e,this.group=t,this.isServedAfter=n}want({tenure:e,last:t=null,web:n=null}){this.web=n,[this.leastTenure,this.wanted]=[e,t&&this.chain?.has(t)?null:t]}follows({tenure:e,last:t}){return this.
tenure>=e&&(!t||t===this.wanted||this.chain?.has(t)===!0)}expect(e,t){this.leastTenure=Math.max(this.leastTenure,e);let n=new Map([...t,...this.hints].map(s=>[Uu(s),s]));this.hints=[...n.values()].slice(
0,E.hints),this.changed()}get card(){return(this.chain&&this.user.cards.get(this.chain.current.server))??null}get usable(){return this.chain&&!this.wanted&&this.chain.current.number>=this.leastTenure?
this.chain:null}get known(){return{skipped:0,records:this.chain?.records??[],card:this.card}}get tenure(){return Math.max(this.leastTenure,this.chain?.current.number??0)}isRelay(e){return e!==null&&e!==
this.chain?.current.server}get authority(){return this.usable&&this.user.links.to(this.usable.current.server,this.sources())}learn(e,t){let n=this.chain?.rival(e);if(!n)return this.take(this.merged(e),
e.card);let s=this.chain?.contest(n.chain);if(s==="Wins")return this.take(n.chain,e.card);if(s==="Loses")throw new Rr;if(this.evidence=n.evidence??this.evidence,(this.wanted&&n.chain.has(this.wanted)||
t===this.chain?.current.server)&&!this.isServedAfter(n.signer.number))return this.take(n.chain,e.card);throw this.wanted&&e.card&&Gt(e.card.value.hint)&&this.expect(0,[e.card.value.hint]),new Zr(n.evidence)}merged(e){
try{return Mr.merge(this.group,this.chain,e)}catch(t){let n=t instanceof Le&&["Chain.Link","Chain.Conflict"].includes(t.failure),s=e.records.some(({kind:i})=>i==="Loss")||(this.chain?.current.loss??0)>
0,o=this.hasChangedBranch||s&&e.skipped>1;throw n&&o?new Error("its chain continues another branch"):t}}take(e,t){this.hasChangedBranch||=this.chain!==null&&!e.has(this.chain.last);let n=this.card?.value.
hint,s=this.chain;this.chain=e,s?.contest(e)==="Wins"&&(this.leastTenure=Math.min(this.leastTenure,e.current.number)),s&&Em(s,e)&&(this.breaks++,this.crossed(s,e)),this.wanted&&e.has(this.wanted)&&(this.
wanted=null);let{server:o}=e.current;if(n&&n.server!==o&&this.expect(0,[n]),t?.value.hint.server===o&&t.value.serial>(this.card?.value.serial??-1n)){let i=Ya(t);i&&this.user.cards.set(o,i)}return this.
changed(),e}get savedHints(){let{homeHint:e}=this.user;return!e||this.hints.some(t=>Uu(t)===Uu(e))?this.hints:[...this.hints.slice(0,E.hints-1),e]}sources(){let e=this.card?.value;return e?[{...e.hint,
web:e.web},...this.hints]:[...this.hints]}get held(){return{known:this.chain?.records.length??0,last:this.chain?.last??null}}lookup(e){let{key:t}=this.user,n=[...this.card?[this.card.value.hint]:[],...this.
hints].slice(0,E.hints),{group:s,tenure:o}=this,i=this.wanted?{known:0,last:this.wanted}:this.held,a={user:t.public,home:e,group:s,...i,tenure:o,hints:n,certificate:t.credential},c=b.lookup(a);return this.
signedLookup?.digest!==c&&(this.signedLookup={digest:c,lookup:t.signed(b.lookup,a)}),this.signedLookup.lookup}async locate(){let{home:e}=this.user,t=[];for(let n of[...e?[e]:[],...this.searchLinks()]){
let s=await this.askOnce(n);if(s.length===0&&this.usable)return this.usable;t.push(...s)}throw Jn(t)}searchLinks(){let e=this.user.links.to(be,[{server:be,web:this.web}]);return[...this.sourceLinks(),
...e.addresses.length>0?[e]:[]]}sourceLinks(){return this.sources().map(t=>this.user.links.to(t.server,[t])).filter(({addresses:t})=>t.length>0)}async ask(e,t){let n=e===this.user.home?{kind:"Lookup",
value:this.lookup(e.server)}:{kind:"Chain",group:this.group,...this.held},s=ac((await e.call(n,t)).first);x(s.kind==="Chain","Shape");let o=this.chain?.rival(s.value);if(o&&this.chain?.contest(o.chain)===
"Undecided"&&await this.show(e),this.learn(s.value,e.server),!this.usable)throw new Rr}async show(e){let t={kind:"Witness",group:this.group,chain:this.known,statement:null};await zt(({signal:n})=>e.call(
t,{signal:n}),av,F())}async askOnce(e){let t=Math.min(Xo,this.user.timeLimitMs),{errors:n}=await zt(({signal:s})=>this.ask(e,{signal:s}),t,F(),e);return e!==this.user.home&&e.server!==this.chain?.current.
server&&e.disconnect(),n}};function Uu({server:r,addresses:e}){return`${r}@${e}`}function Xs(r,e){let{joined:t,floor:n,demoted:s,naming:o}=r;return{...r,joined:e.position(t),floor:e.position(n),demoted:s===null?null:e.position(s),naming:o&&{...o,position:e.position(o.position)}}}function cv(r,e){
let{origin:t}=r;return{...r,origin:t&&{...t,position:e.position(t.position)}}}var Am={Roster:Xs,Bans:(r,e)=>e.position(r),Invites:cv};function dc(r){if(r.kind==="Create")return[r.name,r.profile.name];if(r.kind==="Join")return[r.profile.name];if(r.kind==="SetProfile")return[r.value.name];if(r.kind==="SetName")return[r.value];let e=r.
kind==="Set"?r.value:null;return e?.kind==="Name"||e?.kind==="Topic"?[e.value]:[]}function fv(r,[e="",t=""]){if(r.kind==="Create")return{...r,name:e,profile:{...r.profile,name:t}};if(r.kind==="Join")return{
...r,profile:{...r.profile,name:e}};if(r.kind==="SetProfile")return{...r,value:{...r.value,name:e}};if(r.kind==="SetName")return{...r,value:e};let n=r.kind==="Set"?r.value:null;return n?.kind==="Name"||
n?.kind==="Topic"?{kind:"Set",value:{...n,value:e}}:r}function Om(r){return dc(r).map(e=>e?{kind:"Salt",value:Bt(16)}:null)}var Fu=r=>r?.kind==="Hash";function rs({annex:r}){return r.covers.some(Fu)}function Mm({
content:r,version:e}){return r.kind==="Set"&&r.value.kind==="Key"||e<ot&&dc(r).some(Boolean)}function Rm(r){let[{covers:e},t]=[r.annex,rs(r)],n=r.version>=ot?dc(r.content):[],s=(o,i)=>n[i]===""===(!o||
t)&&(!o||Fu(o)===t);return n.length===e.length&&e.every(s)}function Tm(r,e){return e.kind==="Salt"?["",{kind:"Hash",value:b.text([e.value,r])}]:[r,e]}function Lm(r){if(!r.annex.covers.some(Boolean))return r;
let[e,t]=[dc(r.content),[...r.annex.covers]];return e.forEach((n,s)=>{t[s]&&([e[s],t[s]]=Tm(n,t[s]))}),{...r,content:fv(r.content,e),annex:{...r.annex,covers:t}}}function Du(r,e){if(!e)return[r,null];
let[t,n]=Tm(r,e.cover);return[t,{...e,cover:n}]}function ns({role:r,joined:e,joined_at:t,floor:n,profile:s,demoted:o,naming:i,keys:a}){let[c,f]=Du(s.name,i);return{role:r,joined:e,joined_at:t,floor:n,
profile:{name:c,home:s.home},demoted:o,naming:f,keys:a}}function hc(r){let[e,t]=Du(r.name,r.namings[0]),[n,s]=Du(r.topic,r.namings[1]);return b.settings({...r,name:e,topic:n,namings:[t,s]})}function On(...r){
return!r.some(e=>Fu(e?.cover))}function qu(r){return r.kind==="Retract"?[fe(r.position)]:(r.kind==="Purge"||r.kind==="Missing"?r.ranges:[]).filter(({start:t,end:n})=>n===t+1n).map(({start:t})=>fe(t))}
function Yo(r,e){return qu(r).includes(e)}function Vt(r,e,t){let n=t.content.kind==="Create"&&e!==r;return b.entry({group:r,stream:n?be:e,...Lm(t)})}function ss(r,e){let t=b.circle(Vt(r,be,e));return e.version<ot||e.content.kind!=="Create"?t:
Ku(t,e.content.history)}function _m(r,{stream:e,entry:t}){return b.signedEntry([Vt(r,e,t),t.signature])}function Lt(r){return b.author([r.author,b.salt(r.salt)])}var Zo=2**32-1;function Xt({kind:r}){return[
"Join","Accept","Leave","SetProfile","SetName","SetHome"].includes(r)}function lv(r){return Xt(r)?+(r.kind!=="Join"&&r.kind!=="Accept"):null}function Yt(r){return r.kind==="Set"&&r.value.kind==="Histo\
ry"&&r.value.value==="SinceJoin"}function pc(r){return Bt(8)+Ze(se(_,r))}function Cm({version:r,content:e,salt:t}){return r>=ot&&Yt(e)?Ie(_,$e(t.slice(16))):0n}function mc(r,e,t,n,s,o={...Eo,turn:lv(n)},i=Bt(
16)){let a={version:Ls,author:r.public,salt:i,deadline:s,content:n,annex:{...o,covers:Om(n)}};return{stream:t,entry:{...a,signature:r.sign(Vt(e,t,a))}}}function en({kind:r}){return r==="Message"||r===
"Seal"?r:["Retract","Purge","Expire","Missing"].includes(r)?"Purge":"State"}function Jo({kind:r}){return["Removal","Expire","Seal","HandoffAborted","Upgrade","Close","Home","Loss","Certify","CertifyAt\
Home","Standby","Missing"].includes(r)}function Bm(r){return r.kind==="SetProfile"?r.value.home:r.kind==="SetHome"?r.value:r.kind==="Create"||r.kind==="Join"?r.profile.home:null}function gc(r){return r.
content.kind==="Close"?r.content.value.user:_r(r)}function _r({author:r,content:e}){return e.kind==="Leave"?r:e.kind==="Kick"||e.kind==="Ban"||e.kind==="Removal"?e.user:null}function uv({version:r,content:e,
annex:t}){let{kind:n}=e;return t.turn===null&&r>=ot&&Xt(e)||r<ot&&["Home","SetName","SetHome","Loss","Certify","CertifyAtHome","PauseInvite","RateInvite","Standby","Missing"].includes(n)||r<ot&&n==="S\
et"&&e.value.kind==="Rule"?!1:!(r===vr?["Upgrade","Offer","Accept","Decline","Close"]:["Add"]).includes(n)}function dv({version:r,content:e,annex:{signer:t}}){return t.kind==="First"?!0:r<ot||Jo(e)?!1:
t.kind==="Certified"?t.value.number>0:e.kind==="Create"||e.kind==="Join"}function Im(r){return r.length>0&&r.every(({start:e,end:t},n)=>e<t&&e>=(r[n-1]?.end??0n))}function Nm(r,e,t){let{content:n,deadline:s}=e;
if(!uv(e)||!Rm(e)||!dv(e)||!js(n,e.version)||s<t.time||s>t.time+E.deadlineS)return!1;if(n.kind==="Purge"||n.kind==="Missing"){let o=n.ranges.map(({start:i,end:a})=>({start:fe(i),end:fe(a)}));return Im(
n.ranges)&&Im(o)}return n.kind==="Create"?t.position===0n&&(t.stream===r||t.stream===ss(r,e)):n.kind!=="Add"||t.stream!==r}var ju="676833";function Ku(r,e){return`${r.slice(0,-8)}${ju}${e==="Full"?"01":
"00"}`}function wc(r){return r.endsWith(`${ju}00`)?"SinceJoin":r.endsWith(`${ju}01`)?"Full":null}function Hm(r,e,t){let n=s=>BigInt(`0x${s.slice(0,16)}`);return r.slice(0,16)+(n(b.mapPath(e))^n(t)).toString(
16).padStart(16,"0")}function yc(r,e){let t=e?en(e.content):"Message";if(t!=="Message"&&t!=="Purge")return r;let n=t==="Purge"&&e&&e.version>=ot;return BigInt.asUintN(64,r+1n+(n?1n<<40n:0n))}function Ys(r){return BigInt.asUintN(
40,r)}function os(r){return Ys(r)-(r>>40n)}function xc(r){return 1n<<BigInt(r)}function Pm({level:r,start:e}){return e+xc(r)}function hv(r,e){let t=[];for(let n=r;n<e;){let s=0;for(;n%xc(s+1)===0n&&n+xc(s+1)<=e;)s++;t.push({level:s,start:n}),n+=
xc(s)}return t}var Cr=class r{peaks;static EMPTY=new r([]);constructor(e){this.peaks=e}get size(){let e=this.peaks.at(-1);return e?Pm(e):0n}root(){let e=be;for(let t of this.peaks)e=t.root??=b.treeRoot(
[e,t.hash]);return e}push(e,t=0){let n=[...this.peaks],s={level:t,start:this.size,hash:e};for(let o=n.at(-1);o?.level===s.level;o=n.at(-1))n.pop(),s={level:o.level+1,start:o.start,hash:b.treeNode([o.hash,
s.hash])};return new r([...n,s])}fill(e,t){if(e<this.size||e>=1n<<53n)return null;let n=hv(this.size,e);return n.length!==t.length?null:t.reduce((s,o,i)=>s.push(o,n[i]?.level),this)}descendsFrom(e,t){
let n=this.peaks.map(Pm).find(o=>o>=e.size);return(n===void 0?null:e.fill(n,t))?.peaks.every((o,i)=>o.hash===this.peaks[i]?.hash)??!1}};function Um(r,e,{position:t,peaks:n,...s}){let o=Cr.EMPTY.fill(t,n);return x(o,"Link.Peaks"),{group:r,stream:e,tree:o,...s}}function Qo(r){return{stream:r.stream,position:r.tree.size-1n,id:r.previous}}
function It(r){return{stream:r.stream,position:r.position,id:b.commit(r)}}function Br(r,e){return r.stream===e?.stream&&r.position===e.position&&r.id===e.id}function is(r){return r.tenure+(r.class==="\
Seal"?1:0)}function Dm(r,e,t,n){let{stream:s,messages:o,time:i}=e,a=b.commit(e);return{group:r,stream:s,tree:t.push(a),previous:a,roots:n,messages:o,tenure:is(e),time:i}}function $u(r,e,t,n){return x(
t?.size===e.position&&t.root()===e.tree,"Link.Peaks"),x(b.state(n)===e.state,"Link.Roots"),Dm(r,e,t,n)}function Fm(r,{positions:e,subtrees:t,last:n,changes:s}){let o=e.start===r.tree.size?r.tree.fill(
e.end-1n,t):null;x(o,"Link.Peaks");let i=s.reduce(jm,r.roots);return n.kind==="Id"?{...r,tree:o.push(n.value),previous:n.value,roots:i}:(x(n.value.time>=r.time,"Link.Time"),$u(r.group,n.value,o,i))}function qm(r,e){
x(e.time>=r.time,"Link.Time");let{group:t,stream:n,tree:s}=r,o=e.kind!=="Withheld";x(!o||rs(e.entry)===(e.kind==="Stripped"),"Link.Text");let i=o?en(e.entry.content):"Message",a=o?e.changes:[];x(i!=="\
Message"||a.length===0,"Link.Roots");let c=mv(r.roots,a),f=o?Vt(t,n,e.entry):be,l={stream:n,position:s.size,previous:r.previous,tree:s.root(),tenure:o&&e.entry.content.kind==="Loss"?e.entry.content.tenure:
r.tenure,time:e.time,class:i,messages:yc(r.messages,o?e.entry:null),state:b.state(c),author:o?Lt(e.entry):e.author,entry:o?b.signedEntry([f,e.entry.signature]):e.entry};return{header:l,digest:f,tip:Dm(
t,l,s,c)}}var pv=["Settings","Roster","Bans","Invites"];function mv(r,e){let t=r,n=-1;for(let s of e){let o=pv.indexOf(s.kind),i=jm(t,s);x(o>n&&b.state(i)!==b.state(t),"Link.Roots"),[t,n]=[i,o]}return t}
function jm(r,e){switch(e.kind){case"Settings":return{...r,settings:e.value};case"Roster":return{...r,roster:e.root,members:e.members};case"Bans":return{...r,bans:e.value};case"Invites":return{...r,invites:e.
value}}}function bc(r,e,t=b.statement){let n=r.tenures[e.value.tenure];return x(n,"Tenure"),x(e.value.group===r.group&&Mt(n.key,t,e),"Signature"),e}function vc(r,e){let t=r.tenures[e.value.tenure]?.key,n=t&&e.
value.heads.length>1&&Mt(t,b.flatStatement,e);return bc(r,e,n?b.flatStatement:b.statement)}function tn(r,e,t){x(t.value.tenure===r.current.number,"Tenure");let n=bc(r,t);return x(n.value.request===e,"\
OtherRequest"),n}function Km(r,e,t){x(t.kind==="Verdicts","Shape");let n=tn(r,b.submit(e),t.value),{verdicts:s}=n.value;x(s.length===e.entries.length,"Shape");let o=e.entries.map((i,a)=>{let c=s[a];if(c?.
kind==="Refused")return Sr(c.value);x(c?.kind==="Committed","Shape");let f=c.value;x(f.stream===i.stream&&f.entry===_m(r.group,i),"Receipt"),x(f.class===en(i.entry.content)&&f.author===Lt(i.entry),"Re\
ceipt"),x(!$m(f)||i.entry.content.kind==="Decline","Receipt");let l=r.tenures[f.tenure];return x(l,"Receipt"),{...It(f),position:Ae(l,f.position)}});return{statement:n,results:o}}function Mn(r,e,t){x(
t.kind==="Verdicts","Shape");let n=tn(r,b.ask(e),t.value),{heads:s,verdicts:o}=n.value;return x(s.length===0&&o.length===1,"Shape"),{statement:n,verdict:o[0]}}function kc(r,e,t){let{statement:n,verdict:s}=Mn(
r,e,t);return x(s?.kind==="Refused"||s?.kind==="Handoff","Shape"),{statement:n,verdict:s}}function Zs(r,e,t){x(t.kind==="Verdicts","Shape");let n=tn(r,b.ask(e),t.value);return x(n.value.verdicts.length===
0,"Shape"),{statement:n}}function $m({state:r}){return r===be}function ei({verdicts:r}){return r.flatMap(e=>e.kind==="Committed"&&!$m(e.value)?[e.value]:[])}function mr({value:r}){return[...r.heads,...ei(
r).map(e=>It(e))]}function Wm(r,e,t){let[{operation:n},{statement:s,verdict:o}]=[e,Mn(r,e,t)];x(n.kind==="Own"&&o?.kind==="Own","Shape");let[i,a]=[o.value,n.from+BigInt(E.ownSlots)];return x(i.every(([c],f)=>c>(i[f-1]?.[0]??
n.from-1n)&&c<a),"Shape"),{statement:s,own:i}}function Wu({reader:r,requester:e},t){return[...r.heads.values(),...e.ledger.receipts.all()].filter(s=>s.tenure>t)}function ti(r,e,t){let{directory:n,reader:s}=r,o=n.chain?.rival(e),i=o&&n.chain?.contest(
o.chain);if(i==="Loses")return;if(!o||i==="Wins")return void n.learn(e);if(n.evidence=o.evidence,!t)return;let a=o.evidence?Wu(r,o.signer.number):[];n.take(o.chain,e.card);for(let c of a)s.giveUp(c,0n);
if(a.length>0)throw new De(o.evidence)}var Js=120,Gu=12;function ri({kind:r}){return r==="Message"?r:["Ban","Kick","Purge","Retract","Revoke"].includes(r)?"Removal":"Other"}function Sc(r){return ri(r)!=="Removal"&&!["Join","Accept","SetHom\
e"].includes(r.kind)}function Ec(r){return!Xt(r)&&!Yt(r)&&r.kind!=="Create"}function Nr({content:r,annex:e}){return Xt(r)?null:e.turn}function Qs(r,e,t){return e.kind==="Message"?r:t.toString(16).padStart(
Gu,"0")+r.slice(Gu)}function zm(r,e,t){let n=r-fe(r)===t.position-fe(t.position),s=Number.parseInt(e.slice(0,Gu),16);return r>t.position&&(n||s>=t.time+Js)}function Vm({author:r,content:e},{author:t,content:n}){
let s=(...a)=>a.includes(e.kind),[o,i]=["user"in e&&e.user,"key"in e&&e.key];switch(n.kind){case"Ban":return s("Unban")&&o===n.user;case"Unban":return s("Ban","Unban")&&o===n.user;case"Kick":return s(
"Join","Accept")?r===n.user:(s("Offer","PassOwnership")||e.kind==="SetRole"&&e.role==="Moderator")&&o===n.user;case"Offer":return s("Decline","Leave")?r===n.user:s("Kick","Ban")&&o===n.user;case"SetRo\
le":return(s("SetRole","PassOwnership")||n.role==="Moderator"&&s("Kick","Ban"))&&o===n.user;case"Revoke":return s("Invite")&&i===n.key;case"Invite":case"PauseInvite":case"RateInvite":return s(n.kind,"\
Revoke")&&i===n.key;case"Set":return e.kind==="Set"&&Gm(e.value)===Gm(n.value);case"SetName":case"SetHome":return s(n.kind,"SetProfile","Join")&&r===t;case"SetProfile":return s("SetName","SetHome","Se\
tProfile","Join")&&r===t;case"Leave":return s("Join","Accept")&&r===t;case"Create":return s("Leave")&&r===t;case"Decline":return s("Offer")&&o===t;default:return!1}}function Gm(r){return r.kind==="Key"?
`Key ${r.name}`:r.kind==="Rule"?`Rule ${r.value.kind}`:r.kind}var Rn=0;function Xm(r,e){return r==="StaleChain"&&e?"Renew":["NoSuchTarget","WrongKey","DeadlineTooFar"].includes(r)&&e?"Sign":["DeadlinePassed","DeadlineTooFar","Unsettled"].includes(r)?"Keep":r==="\
WrongTurn"?"Sign":"Fail"}function Ac(r){return!["DeadlinePassed","NotMember","Unsettled"].includes(r)}function Ym(r,e){return e>1?"Split":r==="Length"||r==="Circles"?"Fail":"Keep"}var Zm=["Lost","Doub\
tful","Unseen","Kept"];function Jm(r,e,t){return!r||e===!1?"Lost":e?"Kept":t?"Doubtful":"Unseen"}function as(r,e){return e!==null&&String(se(dr,r))===String(se(dr,e))}function Qm(r,e,t){return e<=r?"K\
eep":t?"Sign":"Fail"}function e0(r){let e=r.findIndex(([t,n])=>t!==r[0]?.[0]||n!==r[0][1]);return e<0?r.length:e}function t0(r,e){return(Number(r.isDiscarded)-Number(e.isDiscarded)||r.signings-e.signings||
r.changes-e.changes)>0}var gv=ue({Waiting:{},Sent:{record:S,position:_},Refused:{refusal:oa},Unknown:{},Lost:{},Discarded:{},OverQuota:{quota:Wl}}),wv=M({position:_,time:I,stream:S,record:S}),zu={id:xe,number:_,signings:I,changes:I,
stream:S,authorHash:S,since:_,lastDeadline:I,status:gv,addressed:B(St)},r0=M({...zu,isPlain:Ue,kind:wt("Message","Removal","Other"),unanswered:B(_),intent:B(dr),landings:T(wv),isMoot:Ue,judged:B(S),isTold:Ue}),
cs={addressed:null,intent:null},Oc={...cs,status:{kind:"Discarded"}},Vu={unanswered:null,intent:null,landings:[],isMoot:!1,judged:null,isTold:!1};function Mc(r,e){let{stream:t,entry:n}=e,s=Lt(n);return{
...Vu,id:r??s,number:0n,signings:0,changes:0,stream:t,authorHash:s,since:0n,lastDeadline:n.deadline,status:{kind:r===null?"Unknown":"Waiting"},addressed:e,isPlain:r===null,kind:ri(n.content)}}var Tn=({
isPlain:r,id:e})=>`${Number(r)}${e}`,vt=({status:r})=>r.kind==="Waiting",Ln=({addressed:r})=>r?.entry.deadline??Rn,fs=r=>Ln(r)!==Rn,rn=r=>ft(r)?.kind==="Create";function ft({addressed:r,intent:e}){return r&&
(e??r.entry.content)}function ls({status:r,isMoot:e,isTold:t}){return!["Waiting","Sent","Discarded"].includes(r.kind)&&!e&&!t}function Rc(r){let e=ft(r);return e?.kind==="Message"?e.body.length:e?.kind===
"Purge"?16*e.ranges.length:e?.kind==="Set"&&e.value.kind==="Key"?e.value.value?.length??0:0}function gr({addressed:r}){return{unanswered:null,addressed:!r||r.entry.deadline===Rn?r:{...r,entry:{...r.entry,
deadline:Rn}}}}function n0({stream:r,entry:e},t){let n={...e.annex,covers:e.annex.covers.map(()=>null)};return{unanswered:null,addressed:{stream:r,entry:{...e,content:t,annex:n,deadline:Rn}}}}function Tc({
addressed:r}){return r?.entry.content.kind!=="Ban"?{isMoot:!0}:n0(r,{kind:"Kick",user:r.entry.content.user})}function Lc({addressed:r}){if(r?.entry.content.kind!=="Join")return{...cs,isMoot:!0};let{content:e}=r.
entry;return e.profile.name?n0(r,{...e,profile:{...e.profile,name:""}}):{}}function Ic({status:r},{position:e,stream:t,record:n}){return r.kind==="Discarded"?{}:{status:{kind:"Sent",record:n,position:e},
stream:t,isTold:!1}}function ni(r,e){let{position:t,stream:n,record:s}=e;return r.some(o=>o.position===t&&o.stream===n&&o.record===s)?r:[...r,e].sort((o,i)=>Number(o.position-i.position))}function s0(r,e){
let t=({status:a,signings:c,changes:f})=>({isDiscarded:a.kind==="Discarded",signings:c,changes:f}),[n,s]=t0(t(r),t(e))?[r,e]:[e,r],o={...n,number:e.number};o.authorHash===s.authorHash&&(o={...o,landings:s.
landings.reduce(ni,o.landings),isMoot:o.isMoot||s.isMoot},s.isMoot&&!s.addressed&&(o={...o,...cs}));let i=a=>[a.number,a.signings,a.changes,a.status.kind,a.addressed?.entry.signature,Ln(a),a.unanswered,
a.landings.length,a.isMoot,a.judged,a.isTold].join();return i(o)===i(r)?r:o}var si=M({commits:_,messages:_});function oi(r){return{...r,isLeft:!0}}function wr(r){return{commits:r,messages:r}}function i0(r,e,t,n,s){let o=i=>s.reduce((a,{position:c})=>fe(c)===fe(a)?c+1n:a,i);switch(e){case"\
Full":return{commits:n,messages:kt(n,r.messages)};case"Messages":return{commits:r.commits<r.messages?r.commits:o(t),messages:n};case"Heads":{let i=o(r.commits);return{commits:i,messages:kt(i,o(r.messages))}}}}
function a0(r,e){return e&&r!=="Full"?"Messages":"Full"}function c0(r,e,t,n){return n?t<e.messages&&!(r.commits<=t&&t<r.messages):t<e.commits}function Xu({commits:r,messages:e},t){return{commits:tt(r,
t),messages:tt(e,t)}}function Yu({commits:r,messages:e},t){return{commits:kt(r,t),messages:kt(e,t)}}function us(r,e,t=e){return r&&{...r,...Xu({...r,commits:tt(r.commits,t)},e)}}function f0(r,e){return r&&
{...r,commits:e.renumbered(r.commits),messages:e.renumbered(r.messages)}}function Zu(r,e,t){return o0(e,r)?t:o0(t,r)||yv(e,r)?e:xv(e,t)}function o0(r,e){return r?.commits===e?.commits&&r?.messages===e?.
messages&&r?.isLeft===e?.isLeft}function yv(r,e){return!r||!e?e!==void 0&&!e.isLeft:r.commits<e.commits||r.messages<e.messages}function xv(r,e){if(!r||!e)return r??e;let t={commits:kt(r.commits,e.commits),
messages:kt(r.messages,e.messages)};return[r,e].some(n=>n.isLeft&&n.messages===t.messages)?oi(t):t}function tt(r,e){return r<e?r:e}function kt(r,e){return r>e?r:e}var bv={ReadOnly:"read_only",SlowS:"slow_s",NoCircles:"no_circles",Guarded:"guarded",Heir:"heir",Closed:"closed"};function _c(r,e){let{content:t,version:n}=e;if(t.kind==="Create")return{...r,guarded:n>=
ot};if(t.kind==="Set"&&t.value.kind==="Rule"){let{kind:o,value:i}=t.value.value;return{...r,[bv[o]]:i}}return r.heir&&(t.kind==="PassOwnership"||_r(e)===r.heir)?{...r,heir:null}:r}function vv(r){if(r.
kind!=="Set")return["Message","Create","Join","SetName","SetProfile","Invite","Offer","Accept"].includes(r.kind);let{kind:e,value:t}=r.value;return e==="Name"||e==="Topic"||e==="Key"&&t!==null}function Ju(r){
return r.kind!=="Purge"?r.kind==="Set"&&r.value.kind==="RetentionS":r.ranges.reduce((e,{start:t,end:n})=>e+fe(n)-fe(t),0n)>E.purgePositions}function Cc(r){return r.kind!=="Set"?r.kind==="SetRole"||r.kind===
"PassOwnership":r.value.kind==="Rule"&&["Guarded","Heir","Closed"].includes(r.value.value.kind)}function l0(r,e,t){return r.closed&&vv(e)?"GroupClosed":r.read_only&&t==="Member"&&e.kind==="Message"?"R\
eadOnly":r.guarded&&t!=="Owner"&&Ju(e)?"Guarded":null}function u0({content:{kind:r},annex:e}){return r==="Message"||["Join","SetName","SetProfile"].includes(r)&&e.covers[0]?.kind==="Salt"}function d0(r,e){return r.find(Lt(e.entry))??r.push(Mc(null,e))}var Qu=r=>r.isPlain&&r.landings.length===0,h0=({addressed:r},{entry:e})=>r?.entry.signature===e.signature;function p0(r,e,t){let n=d0(r,
e);if(!Qu(n)||n.unanswered!==null&&h0(n,e))return!1;let[s,o]=[e.entry.deadline,n.signings+1];return r.change(n,{status:{kind:"Unknown"},unanswered:t,addressed:e,lastDeadline:s,signings:o}),Bc(r,e.entry),
!0}function Bc(r,e){let t=r.retractedBy(e);t&&r.change(t,Lc(t))}function m0(r,e,t){let n=r.find(Lt(e.entry));n&&Qu(n)&&h0(n,e)&&Ac(t)&&r.change(n,{...cs,status:{kind:"Refused",refusal:t},unanswered:null})}
function ii(r,e,t){let n=d0(r,e);g0(r,n,t),n.landings.length===0&&x0(r,e,s=>s.position<t.position),Hc(r,e.stream,e.entry.content)}function g0(r,e,t){let n=ni(e.landings,t),s=Qu(e)?t.position:tt(e.since,
t.position);n!==e.landings&&r.change(e,{...Ic(e,t),landings:n,since:s,unanswered:null})}function w0(r,e,t,{streams:n,refusals:s}){for(let[o,i]of t.entries()){let{stream:a}=i,c=n.find(({state:u})=>u.head.
stream===a);if(!c)continue;let[f,l]=[c.member.joined,c.member.joined_at];s[o]===null?ii(r,i,{position:f,time:l,stream:a,record:e.current.record}):r.changeAll(u=>u.stream===a&&ft(u)?.kind==="Leave"&&{isMoot:!0}),
r.trim()}}function Nc(r,e,t,n){for(let{stream:s,position:o,header:i,entry:a}of n){let c=!a||a.author===e?r.find(i.author):void 0,f=t?.tenures[i.tenure];c&&f&&g0(r,c,{position:o,time:i.time,stream:s,record:f.
record}),c&&(!a||rs(a))&&r.change(r.latest(c)??c,Lc(c)),a&&(Hc(r,s,a.content),!c?.landings.length&&(x0(r,{stream:s,entry:a},l=>zm(o,a.salt,l)),a.author===e&&(Bc(r,a),kv(r,{stream:s,entry:a},o))))}}var y0=({
addressed:r},e)=>r!==null&&Vm(e,r.entry);function x0(r,{stream:e,entry:t},n){en(t.content)==="State"&&r.changeAll(s=>s.stream===e&&y0(s,t)&&s.landings.slice(0,1).some(n)&&Tc(s))}function b0(r,e){let t=({
number:n,stream:s,status:o,addressed:i})=>n>e.number&&s===e.stream&&o.kind==="Unknown"&&i!==null&&y0(e,i.entry)&&!as(i.entry.content,ft(e));return e.landings.length>0&&r.all().some(t)}function kv(r,{stream:e,
entry:t},n){let s=b.salt(t.salt);r.changeAll(o=>{let i=o.stream===e?ft(o):null;return i?.kind==="Retract"&&i.salt_hash===s&&i.position!==n&&{intent:{...i,position:n},judged:null}})}function Sv(r,e){return r.
kind==="Purge"||r.kind==="Missing"?r.ranges.some(({start:t,end:n})=>t<=e&&e<n):r.kind==="Retract"?r.position===e:r.kind==="Expire"&&e<r.before}function Hc(r,e,t){en(t)==="Purge"&&Pc(r,e,(n,{kind:s})=>Sv(
t,n)&&(s==="Message"||Yo(t,fe(n))))}function v0(r,e){Pc(r,e,(t,{addressed:n})=>n!==null&&u0(n.entry))}function Pc(r,e,t){r.changeAll(n=>n.addressed!==null&&(n.kind==="Message"||n.addressed.entry.annex.
covers.some(Boolean))&&n.landings.some(o=>o.stream===e&&t(o.position,n))&&Lc(n))}var k0=r=>fs(r)||r.landings.length>0;function S0({streams:r},e){return r.find(({state:t})=>t.head.stream===e)}function E0({storedMember:r,numbering:e},t){return r.floor<=e.index(t)}var Uc=class{parts;searched=new Map;constructor(e){
this.parts=e}async review(e){let{keeper:t,reader:n,directory:s}=this.parts,o=e.due().length>0||e.isUnsure||[...e.queues().values()].flat().some(k0);o&&await t.persist();let i={breaks:s.breaks,hasSnapshot:o,
searched:new Set,failures:[]};if(!o)return i;let a=await n.probe(F());if(i.breaks!==s.breaks)return this.review(e);this.parts.requester.fates.reviewed=i.breaks;for(let c of e.due())this.takeUp(c,a);for(let[
c,f]of e.queues()){let l=f.filter(k0);try{l.length>0&&await this.search(c,l,a,i.breaks);for(let{authorHash:u}of l)i.searched.add(u)}catch(u){if(u instanceof re)throw u;i.failures.push(u)}}return i}takeUp(e,t){
let{record:n,chain:s}=this.parts.requester,o=this.isInDoubt(e,S0(t,e.stream))?"Lost":"Waiting";n.change(e,{status:{kind:o},judged:s?.current.record??null,isTold:e.isTold&&e.isPlain})}isInDoubt(e,t){let n=ft(
e)?.kind;return n==="Message"?this.parts.user.asksBeforeRepeating:n==="Purge"||n==="Retract"?!1:!n||t!==void 0&&!E0(t,e.since)}async search(e,t,n,s){let{reader:o,requester:i}=this.parts,a=S0(n,e);if(a&&
(await this.readFor(e,t,s),a=await o.read(e,{kind:"From",start:0n,count:0},F())),s!==i.breaks)return;let{record:c,fates:f}=i;f.settle();for(let l of t){let u=c.latest(l);if(!u||!vt(u)||u.signings!==l.
signings)continue;let d=ft(u);if(u.isMoot||!d||b0(c,u)){let m=!u.isMoot&&d?.kind==="Ban";c.change(u,m?Tc(u):{status:{kind:"Lost"},isMoot:!0});continue}let h=Yt(d)?0:Ln(u),p=Qm(h,n.statement.value.time,
this.isWhole(u,a));p!=="Keep"&&c.change(u,p==="Sign"?gr(u):{status:{kind:"Unknown"},isTold:!1})}}isWhole(e,t){let n=ft(e)?.kind;return t?e.unanswered===null||E0(t,e.unanswered):n==="Join"||n==="Accept"?
!0:n==="Create"?!e.isPlain:e.unanswered===null&&this.parts.requester.fates.of(e)==="Lost"}async readFor(e,t,n){let{reader:s,requester:o}=this.parts,{record:i,fates:a}=o,c=t.some(({isPlain:m})=>m)?i.all():
[],f=[...t,...c.filter(m=>m.stream===e&&a.isDue(m))],l=({authorHash:m,since:g,addressed:y})=>{let w=this.searched.get(m);return w?.breaks===n&&w.stream===e?w.next:tt(g,(y&&i.retractedBy(y.entry)?.unanswered)??
g)},u=f.map(l).reduce(tt),d=f.filter(({landings:m})=>m.length>0),h=d.length>0?1/0:Math.max(...f.map(Ln)),p=f.every(({kind:m})=>m==="Message");for await(let m of s.pages(e,u,2n**64n-1n,F(),{ofMessages:p}))
if(Nc(i,o.userKey,n===o.breaks?o.chain:null,m),u=(m.at(-1)?.position??u-1n)+1n,m.some(({header:g})=>g.time>h))break;for(let m of this.searched.keys())i.find(m)||this.searched.delete(m);for(let{authorHash:m}of d)
this.searched.set(m,{breaks:n,stream:e,next:u})}};var eo=2n**64n-1n;function Et(r){return{kind:"Before",end:eo,count:r}}function A0(r){return{kind:"MessagesBefore",start:0n,end:eo,count:r}}function ds({kind:r}){return r==="From"||r==="MessagesFrom"}function ai({
kind:r}){return r==="MessagesFrom"||r==="MessagesBefore"}function O0({kind:r}){return r==="MessagesBefore"}function ed(r,e){let t="start"in r?{...r,start:e(r.start)}:r;return"end"in t?{...t,end:e(t.end)}:
t}function to(r,e,t){let n=a=>a<e?e:a>t?t:a,[s,o]=[ed(r,n),BigInt(Math.min(r.count,E.slots))];if(s.kind==="From")return{start:s.start,end:n(s.start+o)};if(s.kind==="Before")return{start:n(s.end-o),end:s.
end};let i=ds(r)?s.start:s.end;return o===0n||s.end<s.start?{start:i,end:i}:s}function M0(r,e,t){let n=Math.min(r.count,E.slots);return e-t>=n+E.pageOthers?0:Math.max(n-t,0)}var Ev=8,td=class extends Error{position;name="NotPurged";constructor(e){super(`nothing was purged: position ${e} holds an application key, or a name or a topic from 0.4.0 or before, which no purge ca\
n take`),this.position=e}};async function R0({reader:r},e,t){let n=t.filter(({start:s,end:o})=>o===s+1n).map(({start:s})=>s);for(;n.length>0;){let s=n.splice(0,Ev),o=await Promise.all(s.map(i=>r.read(
e,{kind:"From",start:i,count:1},F()))).catch(()=>null);if(!o)return;for(let{position:i,entry:a}of o.flatMap(({page:c})=>c))if(s.includes(i)&&a&&Mm(a))throw new td(i)}}async function Dc(r,e,t){let[n,s]=[
r.requester.losses.numbering(e),[]];for(let o of t)for(let i of n.survivors(o))i.end-i.start===1n&&o.end-o.start>1n&&await Av(r,e,i.start)||s.push(i);return s}async function Av({reader:r},e,t){let{page:[
n],state:s,member:o}=await r.read(e,{kind:"From",start:t,count:1},F());if(n?.position!==t)return t<o.floor;if(!n.entry?.annex.covers.some(Boolean))return!1;let{author:i}=n.entry;return(await r.members(
e,[i],F())).get(i)?.naming?.position===t||s.settings.namings.some(c=>c?.position===n.index)}function ci({reader:r,requester:e},t){let n=r.heads.get(t),s=n&&e.chain?.tenures[n.tenure];return s?Ae(s,n.position):0n}async function rd(r,e,t,n){let[{record:s},o]=[r.requester,ft(e)];if(!e.addressed||
!o)return;let i=Ov(r,e)??await Mv(r,e.stream,{...e.addressed.entry,deadline:t,content:o});if(n!==r.requester.breaks)return;if("kind"in i)return s.change(e,{status:i,isTold:i.kind==="Lost"&&(e.isTold||
!e.isPlain)});let[a,c]=[T0(r,e.stream,i),rn(e)?0n:ci(r,e.stream)];s.change(e,{addressed:a,stream:a.stream,authorHash:Lt(a.entry),intent:i.content===o||as(i.content,o)?null:o,since:e.signings>0||e.isPlain?
tt(e.since,c):c,unanswered:c,lastDeadline:t,signings:e.signings+1})}function Ov({reader:r,requester:e,directory:t},{isPlain:n,stream:s}){let o=i=>!i.isPlain&&i.stream===s&&e.fates.of(i)==="Unseen";return n||
r.heads.has(s)||!e.record.all().some(o)?null:{kind:"Refused",refusal:r.heads.has(t.group)?"NoAccess":"NotMember"}}function T0({user:{key:r},directory:{group:e}},t,n){let s={...n,annex:{...n.annex,signer:r.
signerOf(n.content,t===e)}},o=s.content.kind==="Create"?ss(e,s):t;return{stream:o,entry:{...s,signature:r.sign(Vt(e,o,s))}}}async function Mv(r,e,t){let{requester:n,reader:s}=r,[{chain:o,record:i},a]=[
n,n.losses.numbering(e)],c=o!==null&&a.base>0n&&a.base===Ae(o.current,0n),[{content:f,salt:l},u]=[t,Ec(t.content)?o?.epoch??0:null];if(f.kind==="Purge"&&c){if(f={kind:"Purge",ranges:await Dc(r,e,f.ranges)},
f.ranges.length===0)return{kind:"Lost"}}else if(f.kind==="Retract"&&c&&!a.has(f.position)){let d=i.retractedBy(t)?.landings.find(h=>a.has(h.position))?.position;if(d===void 0)return{kind:"Lost"};f={...f,
position:d}}else if(Xt(f)){let d=await n.turnFor(e,f);if(typeof d=="string")return{kind:"Refused",refusal:d};if(["Join","Accept"].includes(f.kind)&&d>(t.annex.turn??-1))return{kind:"Lost"};u=d}else if(Yt(
f)){let{state:d}=await s.read(e,Et(0),F());l=l.slice(0,16)+pc(d.tip.tree.size).slice(16)}return{...t,content:f,salt:l,annex:{...t.annex,turn:u}}}function L0(r,{addressed:e,landings:t},n){if(!e)return!1;
let[{stream:s,entry:o},{chain:i,losses:a}]=[e,r.requester];if(n==="StaleChain"||n==="DeadlineTooFar")return Nr(o)!==null&&Nr(o)!==i?.epoch;if(n==="WrongKey")return t.length>0&&T0(r,s,o).entry.signature!==
o.signature;let[{content:c},f]=[o,a.numbering(s)];return n!=="NoSuchTarget"||f.base===0n?!1:c.kind!=="Purge"?c.kind==="Retract"&&!f.has(c.position):!as(c,{...c,ranges:c.ranges.flatMap(l=>f.survivors(l))})}var Rv=49152,Tv=4,qc=class{parts;reviewer;constructor(e){this.parts=e,this.reviewer=new Uc(e)}async round(e){let[{requester:t,keeper:n},s]=[this.parts,await this.reviewer.review(e)];await this.signFronts(
e,s);let o=new Set(Fc(e,s).flat().filter(fs));if(await n.persist(),e.isBehind||s.breaks!==t.breaks)return this.parts.hastenOutbox(),[];let i=Fc(e,s).map(f=>I0(f,l=>o.has(l))).values(),a=[],c=async()=>{
for(let f of i)await this.send(f,s.breaks).then(l=>a.push(...l),l=>s.failures.push(l))};if(await Promise.all(Array.from({length:Tv},c)),await n.persist(),s.failures.length>0)throw s.failures[0];return a}async signFronts(e,t){
let{requester:n,reader:s}=this.parts,o=a=>t.hasSnapshot||rn(a)||s.heads.has(a.stream);(!n.time.isKnown||![...e.queues().values()].flat().every(o))&&await s.probe(F());let i=n.deadline();for(let a of Fc(
e,t))try{for(let c of a.filter(f=>!fs(f)))await rd(this.parts,c,Math.max(i,c.lastDeadline+1),t.breaks)}catch(c){t.failures.push(c)}for(let a of Fc(e,t).flat().filter(fs))n.record.change(a,{unanswered:a.
unanswered??ci(this.parts,a.stream)})}async send(e,t){let[{requester:n,reader:s},[o]]=[this.parts,e];if(!o)return[];await s.makeRoomForReceipt(o.stream,F(),performance.now());let i;try{i=await n.submit(
e.flatMap(({addressed:a})=>a??[]),{signal:F()},!0)}catch(a){if(!(a instanceof pt))throw a;let c=Ym(a.quota.kind,e.length);if(c==="Keep")throw a;return c==="Fail"&&n.record.change(o,{status:{kind:"Over\
Quota",quota:a.quota}}),this.send(e.slice(0,e.length>>1),t)}for(let[a,c]of i.entries())typeof c=="string"?await this.noteRefusal(e[a],c,t):this.parts.spotChecks?.noteReceipt({...c,position:fe(c.position)});
return i.filter(a=>typeof a!="string")}async noteRefusal(e,t,n){let[{record:s},o]=[this.parts.requester,Xm(t,L0(this.parts,e,t))];o==="Renew"?(await rd(this.parts,e,Ln(e),n),this.parts.hastenOutbox()):
o==="Sign"?s.change(e,{...gr(e),lastDeadline:t==="DeadlineTooFar"?0:e.lastDeadline}):o==="Fail"&&s.change(e,{...t==="NotMember"?{}:gr(e),status:{kind:"Refused",refusal:t},isTold:e.isTold&&t==="NoSuchT\
arget"})}};function I0(r,e){let t=r.findIndex(n=>!e(n));return r.slice(0,t<0?void 0:t)}function Fc(r,{searched:e}){let t=n=>[Ln(n),n.addressed&&fs(n)?Nr(n.addressed.entry):null];return[...r.queues().values()].
map(n=>{let s=0;return I0(n.slice(0,Math.min(e0(n.map(t)),E.entries)),o=>{let i=s<Rv;return s+=Rc(o),i&&!o.isMoot&&(o.landings.length===0||e.has(o.authorHash))})})}var Lv=32,Iv=32;function sd({tenures:r}){return r.flatMap(({loss:e,copied:t})=>t===null?[]:[[e,t]])}var _0=M({edition:I,loss:I,start:_,dates:T(le(_,I)),rises:T(le(_,si))}),nd=r=>Ae({loss:r},0n),hs=class r{edition;loss;start;dates;rises;constructor({
edition:e=0,loss:t,start:n,dates:s=[],rises:o=[]}){[this.edition,this.loss,this.start,this.dates,this.rises]=[e,t,n,[...s],[...o]]}noteDelivery(e,t){this.start=tt(this.start,e);let n=this.dates.findLastIndex(
([o])=>o<=e),s=this.dates[n];s?.[0]!==e&&(s?.[1]===t&&Jr(s[0])===Jr(e)?this.dates[n]=[e,t]:this.dates.splice(n+1,0,[e,t]),this.dates.length>Lv&&this.dates.splice(this.leastTelling(),1))}leastTelling(){
let e=this.dates.at(-1)?.[1]??0,t=this.dates.slice(2).map(([n,s],o)=>{let[i,a]=this.dates[o],c=Math.floor(Math.abs(s-a)*2**16/(Math.abs(e-a)+1));return Jr(i)===Jr(n)?c:c+2**48});return t.indexOf(Math.
min(...t))+1}noteRise(e,{commits:t,messages:n}){let s=([a,c])=>a-e||c.commits-t||c.messages-n;if(this.rises.some(a=>s(a)===0n))return;this.rises.splice(this.rises.findLastIndex(a=>s(a)<0n)+1,0,[e,{commits:t,
messages:n}]);let[o,i]=this.rises;o&&i&&this.rises.length>Iv&&this.rises.splice(0,2,[i[0],o[1]])}fallTo(e){let[t]=this.rises.splice(this.rises.findLastIndex(([n])=>n<=e)+1);return t&&this.edition++,t}settleShown(e,t){
let n=[{start:0n,end:t.position(0n)},{start:nd(e+1),end:nd(Jr(this.dates.at(-1)?.[0]??0n)+1)}].filter(({start:s,end:o})=>this.dates.some(([i])=>s<=i&&i<o));return this.dates=this.dates.filter(([s])=>t.
has(s)),[this.loss,this.edition]=[e,this.edition+1],n}settleUnseen(e){let t=c=>c===0||e.some(([f])=>f===c),n=t(this.loss)?this.loss:0,s=([c,f])=>t(Jr(c))&&e.every(([l,u])=>l<=Math.max(Jr(c),n)||f<u),o=this.
dates.findIndex(c=>!s(c)),i=o<0?void 0:this.dates.splice(o).at(-1);[this.loss,this.edition]=[e.at(-1)?.[0]??0,this.edition+1];let a=this.dates.at(-1);return i&&{start:a?a[0]+1n:this.start,end:nd(Jr(i[0])+
1)}}merged(e){let t=e.edition-this.edition||e.loss-this.loss;if(t!==0)return t>0?new r(e):this;this.start=tt(this.start,e.start);for(let n of e.dates)this.noteDelivery(...n);for(let n of e.rises)this.
noteRise(...n);return this}};var _v=1024,fi=class{streams=new Map;left=new Map;trails=new Map;get isResumed(){return this.streams.size+this.left.size>0}get count(){return this.streams.size}get(e){return this.streams.get(e)}progress(e){
return this.streams.get(e)??this.left.get(e)}set(e,t){if(t===this.progress(e)||(this.left.delete(e),t&&!t.isLeft?this.streams.set(e,t):this.streams.delete(e),!t?.isLeft))return;this.left.set(e,t);let[
n]=this.left.keys();if(n&&this.left.size>_v)for(let s of[this.left,this.trails])s.delete(n)}rewind(e,t,n){this.set(e,us(this.progress(e),t,n))}mergeTrails(e){for(let[t,n]of e)this.trails.set(t,this.trails.
get(t)?.merged(n)??new hs(n))}saved(){return{cursors:[...this.streams],left:[...this.left],trails:[...this.trails]}}},od=class extends fi{kept;bases=new Map;handling=null;loss=0;constructor(e){super(),
this.kept=e;let t=e.saved();for(let[n,s]of[...t.left,...t.cursors])this.set(n,s);this.mergeTrails(t.trails)}trailsOf(e,t){return[this.trails,this.kept.trails].map(n=>{let s=n.get(e)??new hs({loss:this.
loss,start:t});return n.set(e,s),s})}noteDelivery(e,t){for(let n of t[0]?this.trailsOf(e,t[0].position):[])for(let{position:s,header:o}of t)n.noteDelivery(s,o.time)}confirmLosses(){this.kept.mergeTrails(
this.trails)}move(e,t){this.bases.has(e)||this.bases.set(e,this.progress(e)),this.set(e,t)}confirm(){let{bases:e,handling:t,kept:n}=this;for(let[s,o]of e){let i=t?.stream===s,a=i?us(this.progress(s),t.
position):this.progress(s);n.set(s,Zu(o,n.progress(s),a)),i?e.set(s,a):e.delete(s)}}rewind(e,t,n){super.rewind(e,t,n),this.bases.has(e)&&this.bases.set(e,us(this.bases.get(e),t,n))}},ro=class{kept=new fi;session=null;isCleared=!1;rewinds=new Map;openSession(){
return this.confirm(),this.isCleared=!1,this.session=new od(this.kept),this.session}confirm(){this.session?.confirm()}clear(){[this.kept,this.isCleared]=[new fi,!0]}rewind(e,t,n=t){this.rewinds.set(e,
us(this.rewinds.get(e),t,n)??{commits:n,messages:t});for(let s of[this.kept,this.session])s?.rewind(e,t,n)}renumber(e,t){for(let n of[this.kept,this.session])n?.rewind(e,t,t)}merge(e,t){for(let[s,o]of t?.
ours??[])this.renumber(s,o);if(this.isCleared)return;let{kept:n}=this;for(let[s,o]of[...e.left.map(([i,a])=>[i,oi(a)]),...e.cursors]){let[i,a]=[this.rewinds.get(s),t?.theirs.get(s)],c=a===void 0?o:us(
o,a);n.set(s,Zu(void 0,n.progress(s),i===void 0?c:us(c,i.messages,i.commits)))}n.mergeTrails(e.trails)}saved(){return{...this.kept.saved(),isResumed:this.kept.isResumed}}};function C0(r,e,t){let{statement:n,verdict:s}=Mn(r,e,t);return x(e.operation.kind==="Homes"&&s?.kind==="Homes"&&s.homes.every(Gt),"Shape"),{statement:n,verdict:s}}function B0(r,e,t){let[{operation:n},
{statement:s,verdict:o}]=[e,Mn(r,e,t)];return x(n.kind==="HandOff","Shape"),x(o?.kind==="Handoff"||o?.kind==="Attempt"&&n.attempt===null,"Shape"),{statement:s,verdict:o}}function Cv(r){if(!(r instanceof re&&pr(r.errors).some(e=>Qe(e,"Unavailable"))))throw r;return{kind:"Problem",value:{kind:"Busy",retry_after_ms:0}}}async function lt(r,e,t,n){let s=e.kind==="Reopen",o="\
no answer",i=async c=>{for(let f=1;;f++){let l=await r.call(e,{signal:c,isErrand:s}).then(({first:u})=>u,Cv);if(l.kind===t)return l;if(o=l.kind==="Problem"?Gs(l.value):new Le("Shape"),l.kind!=="Proble\
m"||l.value.kind!=="Busy")return null;await Tt(Math.min(l.value.retry_after_ms,En)+es(f),c)}},a=await ct(c=>[i(c)],n,F());if(a)return a;throw o instanceof Ne||o instanceof fr?o:new re([new Xe(r.addresses.
join(),o)])}var Bv=8;async function jc(r,e,t){for(let n=0n,s=1;;s++)try{return void await lt(r,e(n),"Done",t)}catch(o){if(!(o instanceof Ne&&o.problem.kind==="Overtaken"&&s<Bv))throw o;n=o.problem.place}}var id=class extends Error{name="ChainFull";constructor(){super(`the group's chain has ${E.records} records, so its server and its owner can no longer change`)}};function Dt({user:r},e){return r.links.
to(e.server,[e])}function Kc({directory:r}){if(!r.authority)throw new re([]);return r.authority}async function lr({directory:r}){return r.chain??r.locate()}async function Zt(r){let{requester:e,directory:t}=r,
{value:n,hangUp:s}=await e.ask({kind:"Homes"},C0,{signal:F()});s();let{homes:o,last:i}=n.answer.verdict;t.expect(0,[...t.hints,...o]);let{chain:a}=n;return a.has(i)||(a=await t.locate()),a.has(i)||(a=
await In(r,Kc(r))),{chain:a,homes:o}}async function In({user:r,directory:e},t,n){let s=n??{kind:"Chain",group:e.group,...e.held};return e.learn((await lt(t,s,"Chain",r.timeLimitMs)).value,t.server)}function ps({
key:r},e){if(e.owner!==r.public)throw new Y("NotAllowed");return e}function Jt(r,e){let{first:t,phrase:n}=r.key;if(ps(r,e).provisions.owner_key===t.public)return t;if(!n)throw new Je("NeedsPhrase");return n.
recovery()}function N0({key:r},e){return r.credential&&{certificate:r.credential,signature:r.sign(e)}}function $c({key:r},e){if(!r.certificate)return null;if(!r.phrase)throw new Je("NeedsPhrase");return{
certificate:r.certificate,signature:r.phrase.recovery().sign(e)}}async function _n(r,e){let{key:t}=r.user;if(!t.certificate||e.provisions.owner_key!==t.public)return e;if(!t.phrase)throw new Je("Needs\
Phrase");let n=await gs(r,e,{kind:"OwnerKey",value:t.certificate.recovery});return n.current.record===e.current.record?n:e}function ms({group:r,last:e,records:t}){if(t.length>=E.records)throw new id;return{
version:pn,group:r,previous:e}}async function gs(r,e,t,n){let s=Jt(r.user,e).signed(b.amendment,{...ms(e),change:t}),o=n?{kind:"Appoint",amendment:s,hint:n}:{kind:"Amend",value:s},i=await In(r,Kc(r),o);
return i.last!==e.last&&await li(r),i}async function li({directory:r},e=r.sourceLinks()){let t=n=>r.show(n);await Promise.all(e.filter(({server:n})=>n!==r.chain?.current.server).map(t))}var Nv=2e3;async function ui(r){let{user:e,directory:t}=r,[n,s]=[e.key.certificate?.recovery,t.authority];if(!n||!s||!e.protectsOwnership||t.chain?.provisions.owner_key===n)return;let o=await In(r,s);
if(o.provisions.owner_key!==e.key.public)return;if((await gs(r,o,{kind:"OwnerKey",value:n})).provisions.owner_key===e.key.public)throw new Y("StaleChain")}async function H0(r,{streams:[e]}){!e||!r.user.
key.certificate||(e.member.keys.recovery===null&&await r.requester.presentKey({signal:F()}),e.member.role==="Owner"&&await ui(r))}async function P0(r,e){r.user.key.certificate&&await ct(()=>[H0(r,e).catch(
()=>{})],Nv,F())}async function U0(r,e,t){let{key:n,home:s,timeLimitMs:o}=r.user,i=await r.requester.presentKey({signal:F(),limitMs:o}).catch(c=>{if(!(c instanceof bt&&c.block.what==="DeletedGroup"))throw c});
if(i&&i.later!==null)throw new Y("WrongKey");if(!i||!i.mayRead&&!t)return;let a=()=>t&&n.credential&&s&&e.write(e.id,{kind:"SetHome",value:s.server});try{i.mayRead||await a();let c=await e.snapshot(),
[f]=c.streams;f&&f.member.profile.home!==s?.server&&await a(),e.outbox.hasten(),await H0(r,c)}catch(c){let f=c instanceof Rt?c.cause:c;if(!(f instanceof bt||f instanceof pt))throw c}}var Cn=class r{requester;of;constructor(e,t){this.requester=e,this.of=t}items(){let[{of:e},t]=[this,this.requester.record.all()];if(e==="Outbox")return t.filter(({isPlain:s})=>!s);if(e==="Removals")return t.
filter(({kind:s,landings:o})=>s==="Removal"&&o.length>0);if(e==="Passing")return t.filter(({isPlain:s,kind:o})=>!s&&o!=="Message");let n=s=>!s.isPlain&&rn(s)&&s.landings.some(({stream:o})=>o===e.stream);
return t.filter(s=>Tn(s)===Tn(e)||!e.isPlain&&n(s))}work(){return this.requester.fates.settle(),this.items().filter(vt).length+this.due().length+Number(this.isUnsure)}get isUnsure(){let{fates:e,breaks:t}=this.
requester;return e.reviewed!==t&&this.items().some(n=>e.of(n)==="Unseen")}due(){return this.items().filter(e=>this.requester.fates.isDue(e))}get isBehind(){return this.due().length>0||(this.of==="Outb\
ox"||this.of==="Passing")&&new r(this.requester,"Removals").work()>0}queues(){let{fates:e}=this.requester;e.settle();let[t,n,s]=[new Map,e.lostCircles(),new Set];for(let o of this.items().filter(vt))this.
of!=="Removals"&&!o.isPlain&&!rn(o)&&n.has(o.stream)||(this.of==="Passing"&&o.kind!=="Removal"&&s.add(o.stream),!s.has(o.stream)&&!t.get(o.stream)?.push(o)&&t.set(o.stream,[o]));return t}};var D0=256,di=class extends Error{item;name="NotSent";constructor(e){super(e?`the outbox could not send it: ${e.failure??"the group under the new key has it"}`:"the outbox has no such item"),this.item=
e}};function F0(r){let{id:e,stream:t,authorHash:n,status:s}=r,[o,i]=[vt(r)||ls(r)?ft(r):null,s.kind==="Lost"&&!ls(r)],a={id:e,stream:t,authorHash:n,content:o,position:null,failure:null,isNeedless:i};return r.
isPlain||s.kind==="Discarded"?[]:s.kind==="Waiting"?[{...a,status:"Waiting"}]:s.kind==="Sent"?[{...a,status:"Sent",position:s.position}]:[{...a,status:"Failed",failure:s.kind==="Refused"?s.refusal:s.kind}]}
function Hv({status:r,kind:e,addressed:t}){return t!==null&&(r.kind==="Refused"||e==="Message"&&["Lost","Sent"].includes(r.kind))}var q0=r=>r instanceof pt||r instanceof Pt,Wc=class{parts;courier;repeats;problem=null;saved;scope;listeners=new Set;isTelling=!1;isClosed=!1;isInUse=!1;pause=null;constructor(e,t,n){
this.parts=e,this.courier=t,this.repeats=n,[this.saved,this.scope]=[e.requester.record,new Cn(e.requester,"Outbox")],this.saved.changed=()=>this.changed()}async add(e,t,n){if(!et(e,D0))throw new RangeError(
`an id has at most ${D0} bytes`);if(/\p{Cs}/u.test(e))throw new RangeError("an id must not hold half of a surrogate pair");if(!js(n))throw new RangeError("the content is beyond the protocol's limits");
if(Xt(n)||Yt(n))throw new RangeError("that content is signed for the stream as it is now, so `write` it");let s=this.saved.get(e);if(s&&Hv(s)&&this.parts.requester.fates.mayBeLost(s)&&this.saved.change(
s,{status:{kind:"Waiting"}}),!s){let o=Qs(Bt(16),n,this.parts.requester.deadline()),i=mc(this.parts.user.key,this.parts.directory.group,t,n,Rn,void 0,o),a=Ie(St,se(St,i));Bc(this.saved,a.entry),this.saved.
add(e,a)}this.wake(),await this.parts.keeper.persist()}async addText(e,t,n){return this.add(e,t,{kind:"Message",content_type:"text/plain",body:br(n)})}async createCircle(e,t,n="SinceJoin"){return await this.
add(e,be,{kind:"Create",name:t,history:n,profile:{name:"",home:null}}),(await this.landed(e).catch(o=>{if(o instanceof di&&o.item?.failure==="Lost")return o.item;throw o})).stream}landed(e){return new Promise(
(t,n)=>{let s=()=>{let i=this.get(e);i?.status==="Waiting"&&this.isInUse||(o(),i?.status==="Sent"?t(i):n(new di(i)))},o=this.onChange(s);this.isInUse=!0,s(),this.start()})}get(e){let t=this.saved.get(
e);return t&&F0(t)[0]}items(){return this.saved.all().flatMap(F0)}onChange(e){return this.listeners.add(e),()=>this.listeners.delete(e)}async retry(e){let[t,n]=[this.saved.get(e),this.get(e)];if(!t||!n||
n.failure&&!n.content)throw new di(n);return n.failure&&this.saved.change(t,{...n.failure==="Unknown"?gr(t):{},status:{kind:"Waiting"}}),this.wake(),this.parts.keeper.persist()}discard(e){let t=this.saved.
get(e);return t&&this.saved.change(t,Oc),this.parts.keeper.persist()}wake(){this.isInUse=!0,this.hasten()}hasten(){this.pause?.abort(),this.start()}async flush(e){let{directory:t,user:n}=this.parts,s=this.
saved.all().filter(c=>!c.isPlain&&vt(c)&&[c.stream,t.group].includes(e));if(s.length===0||!this.isInUse||this.isClosed)return;let o=c=>this.saved.latest(c)?.status.kind!=="Waiting"||q0(this.problem)&&
c.kind!=="Removal",i=()=>{},a=new Promise(c=>{i=this.onChange(()=>s.every(o)&&c(!0))});if(this.hasten(),!await Ir(a,n.timeLimitMs,F()).finally(i))throw this.problem??new re([])}close(){this.isClosed=!0,
this.pause?.abort()}handOn(e){[e.isInUse,this.isInUse]=[this.isInUse,!1],this.changed(),this.pause?.abort()}start(){this.pause||!this.isInUse||(this.pause=new AbortController,queueMicrotask(()=>{this.
run()}))}async run(){let e=()=>this.scope.work()+this.repeats.removals.work();for(let t=0;e()>0&&this.isInUse&&!this.isClosed;){this.pause=new AbortController;let n=this.saved.all().filter(vt);this.problem=
await this.round(t===0).then(()=>null,o=>o),this.changed(),n.some(o=>this.saved.latest(o)?.status.kind!=="Waiting")||e()===0?t=0:await rc(++t,this.pause.signal)}this.pause=null}async round(e){e&&await this.
repeats.reviveRemovals(),await this.repeats.restoreRemovals();try{this.scope.work()>0&&await this.courier.round(this.scope)}catch(t){let n=new Cn(this.parts.requester,"Passing");throw q0(t)&&n.queues().
size>0&&await this.courier.round(n),t}}changed(){this.isTelling||(this.isTelling=!0,queueMicrotask(()=>{this.isTelling=!1;for(let e of this.listeners)e()}))}};var Pv={BelowFloor:"is from before you last joined, and holds no message or name of yours",Lost:"was lost when the group went on from a copy",PastHead:"is past the stream's head",Withheld:"has been pu\
rged already",NoMessage:"holds no message, name or topic",NotOwn:"was written by someone else"},ad=class extends Error{position;reason;name="NotRetracted";constructor(e,t){super(`nothing was retracted\
: position ${e} ${Pv[t]}`),this.position=e,this.reason=t}};async function cd(r,e,t,n){Pc(e.record,t,u=>u===n);let{page:s,member:o,state:i,numbering:a}=await r.read(t,{kind:"From",start:n,count:1}),c=e.
fates.moved(t,n,a);if(c!==void 0)return cd(r,e,t,c);let f=u=>new ad(n,u);if(n<o.floor){let[u]=await r.own(t,a.index(n));if(!u||a.position(u[0])!==n)throw f("BelowFloor");return{kind:"Retract",position:n,
salt_hash:u[1]}}if(s[0]?.position!==n)throw f(n>a.position(i.head.position)?"PastHead":"Lost");let{entry:l}=s[0];if(!l||rs(l))throw f("Withheld");if(l.content.kind!=="Message"&&!l.annex.covers.some(Boolean))
throw f("NoMessage");if(l.author!==e.userKey)throw f("NotOwn");return{kind:"Retract",position:n,salt_hash:b.salt(l.salt)}}function Gc(r,e,t){let[{content:n,annex:s},o]=[e,_c(r.rules,e)],[i,[a,c]]=[s.covers[0],r.namings],[f,l]=[i?{position:t,cover:i}:null,n.kind==="Set"?n.value.kind:null],u=o===r.rules?r:{...r,rules:o};switch((n.
kind==="Create"||l==="Name")&&(u={...u,namings:[f,c]}),l==="Topic"&&(u={...u,namings:[a,f]}),a&&Yo(n,a.position)&&(u={...u,name:"",namings:[null,c]}),c&&Yo(n,c.position)&&(u={...u,topic:"",namings:[u.
namings[0],null]}),n.kind){case"Create":return j0({...u,name:n.name},{kind:"History",value:n.history},t);case"Set":return j0(u,n.value,t);case"Seal":return{...u,seal:t};case"Upgrade":return{...u,format:u.
format+1};case"Loss":{let d=[...u.losses,n.first_lost];return x(d.length<=E.records,"Settings"),{...u,format:Math.max(u.format,ot),seal:null,losses:d}}case"Close":return{...u,closed:n.value};default:return u}}
function j0(r,e,t){switch(e.kind){case"Name":return{...r,name:e.value};case"Topic":return{...r,topic:e.value};case"History":return{...r,full_since:e.value==="Full"?r.full_since??t:null};case"Retention\
S":return{...r,retention_s:e.value};case"KeysOpen":return{...r,keys_open:e.value};case"Rule":return r;case"Key":{let n=new Map(r.keys);return e.value?n.set(e.name,e.value):n.delete(e.name),x(Yp(n),"Se\
ttings"),{...r,keys:n}}}}function K0(r,{recovery:e,number:t}){return{recovery:b.appointment([r,e]).slice(0,32),number:t}}function Uv({author:r,annex:{signer:e}},t,n,s){let o={recovery:e.kind==="Appointing"?e.value:null,number:0},
i=e.kind==="Certified"?K0(r,e.value):o;return{role:"Member",joined:t,joined_at:n,floor:s,profile:{name:"",home:null},demoted:null,naming:null,keys:i}}function Dv(r,e,t,n,s){let[{author:o,content:i,annex:a},
c]=[t,_r(t)],f=(u,d)=>{let h=r.get(u);h&&r.set(u,{...h,...d(h)})};c&&r.delete(c),(i.kind==="Join"||i.kind==="Accept"||i.kind==="Add")&&r.set(i.kind==="Add"?i.user:o,Uv(t,n,s,e.full_since??n));let l=a.
covers[0]?{position:n,cover:a.covers[0]}:null;switch(i.kind){case"Join":case"SetProfile":f(o,()=>({profile:i.kind==="Join"?i.profile:i.value,naming:l}));break;case"SetName":f(o,({profile:u})=>({profile:{
...u,name:i.value},naming:l}));break;case"SetHome":f(o,({profile:u})=>({profile:{...u,home:i.value}}));break;case"Certify":case"CertifyAtHome":f(i.user,({profile:u})=>({keys:K0(i.user,i.certificate),...i.
certificate.number>0&&{demoted:n,profile:{...u,home:i.kind==="Certify"?null:u.home}}}));break;case"Close":f(i.value.user,()=>({demoted:n}));break;case"SetRole":f(i.user,({demoted:u})=>({role:i.role,demoted:i.
role==="Member"&&t.version>vr?n:u}));break;case"PassOwnership":f(o,()=>({role:"Moderator"})),f(i.user,()=>({role:"Owner"}))}}function $0(r,e,t){let n=e;for(let{entry:o,index:i,header:a}of t)o&&(n=Gc(n,
o,i),Dv(r,n,o,i,a.time));let s=new Set(t.flatMap(({entry:o})=>o?qu(o.content):[]));for(let[o,i]of r)i.naming&&s.has(i.naming.position)&&r.set(o,{...i,profile:{...i.profile,name:""},naming:null})}function W0(r){
let e=b.mapLeaf(kr),t=(s,o)=>{if(s.length<2)return s[0]?.leaf??be;let i=a=>t(s.filter(({path:c})=>(c>>o&1n)===a),o-1n);return b.mapBranch([i(0n),i(1n)])},n=[...r].map(([s,o])=>({path:BigInt(`0x${b.mapPath(
s)}`),leaf:e([s,ns(o)])}));return t(n,255n)}async function fd(r,e,t){let[n,s,o]=[await r.read(t,Et(0)),new Map,[]];for await(let{rows:u}of e.list(t,"Roster",F()))for(let d of u)s.set(...d);let{state:i,numbering:a}=await r.read(t,Et(0));if(a.parting(
n.numbering)!==null)return fd(r,e,t);let[c,f]=[n.state.tip.tree.size,i.tip.tree.size];for await(let u of r.pages(t,a.position(c),a.position(f)))o.push(...u);if(BigInt(o.length)!==f-c)throw new Y("NoAc\
cess");if($0(s,n.state.settings,o),W0(s)!==i.tip.roots.roster)throw new re([new Xe("the group's authority",new Le("Rows"))]);return{head:{...i.head,position:a.position(i.head.position)},members:new Map(
[...s].map(([u,d])=>[u,Xs(d,a)]))}}var zc=class{addHint(e){if(!Gt(e))throw new RangeError("a hint has 1 to 8 addresses, each as host:port");this.parts.directory.expect(0,[e])}learn(e){return this.parts.directory.learn(e)}async time(){let{
requester:e}=this.parts;return e.time.isKnown||await e.learnTime(F()),e.time.guess()}async member(e,t){return(await this.members(e,[t])).get(t)??null}roster(e){return fd(this,this.parts.reader,e)}async create(e){
let[{user:t},[n]]=[this.parts,(await lr(this.parts)).records],s=n?.kind==="Genesis"&&wc(n.charter.value.salt)||"SinceJoin",o={name:t.name,home:t.home?.server??null};await this.write(this.id,{kind:"Cre\
ate",name:e,history:s,profile:o}).catch(async i=>{if(!(i instanceof Y&&i.refusal==="NoAccess")||(await this.snapshot()).streams.length===0)throw i}),await ui(this.parts).catch(()=>{})}async createCircle(e,t="\
SinceJoin"){let{entry:n}=await this.sign(be,{kind:"Create",name:e,history:t,profile:{name:"",home:null}}),s={stream:ss(this.id,n),entry:n},[o]=await this.submit([s]);if(typeof o=="string")throw Tr(s,o);
return s.stream}async invite(e=[this.id],t={}){let{validForS:n=7*86400,uses:s=null}=t;if(e.length<1||e.length>E.entries)throw new RangeError(`a link invites to 1 to ${E.entries} streams`);if(!(n>0&&(s??
1)>0))throw new RangeError("validForS and uses must be more than 0");let o=Zt(this.parts),i=o.then(async()=>Math.min(await this.time()+Math.ceil(n),2**32-1)),c=[...new Set(e)].sort((d,h)=>+(h===this.id)-
+(d===this.id)).map(d=>[d,new Ot]),f=c[0]?.[1].public,l=c.map(([d,{public:h}])=>{let p=i.then(m=>({kind:"Invite",key:h,terms:{expires:m,uses:s}}));return s!==null&&f&&h!==f?this.writer.writeTied(d,f,h,
p):this.writer.writeOnceKnown(d,p)}),u=(await Promise.allSettled(l)).filter(d=>d.status==="rejected");if(u[0])throw u.length<l.length?new Zn(u[0].reason):u[0].reason;return G0(this.parts,await o,c.map(
([d,h])=>[d,h.exportSeed()]))}async link(e){return G0(this.parts,await Zt(this.parts),e)}revoke(e,t){return this.write(e,{kind:"Revoke",key:t})}pauseInvite(e,t,n){return this.write(e,{kind:"PauseInvit\
e",key:t,is_paused:n})}rateInvite(e,t,n){return this.write(e,{kind:"RateInvite",key:t,per_minute:n})}add(e,t){return this.write(e,{kind:"Offer",user:t})}accept(e){return this.write(e,{kind:"Accept"})}decline(e){
return this.write(e,{kind:"Decline"})}leave(e){return this.write(e,{kind:"Leave"})}send(e,t,n){return this.write(e,{kind:"Message",content_type:t,body:n})}async retract(e,t){return this.writer.writeOnceKnown(
e,cd(this,this.parts.requester,e,t))}async purge(e,t){return this.writer.purge(e,{kind:"Purge",ranges:t})}kick(e,t){return this.write(e,{kind:"Kick",user:t})}ban(e,t){return this.write(e,{kind:"Ban",user:t})}unban(e,t){
return this.write(e,{kind:"Unban",user:t})}setRole(e,t,n){return this.write(e,{kind:"SetRole",user:t,role:n})}set(e,t){return this.write(e,{kind:"Set",value:t})}setName(e){return this.write(this.id,{kind:"\
SetName",value:e})}setHome(){return this.write(this.id,{kind:"SetHome",value:this.parts.user.home?.server??null})}setProfile(e){return this.write(this.id,{kind:"SetProfile",value:e})}};function G0({user:r,
directory:e},{chain:t,homes:n},s){let{group:o,current:i,last:a}=t,f=[e.card?.value.hint??e.hints.find(({server:u})=>u===i.server)??[],r.homeHint??[],n].flat(),l=f.filter((u,d)=>f.findIndex(({server:h})=>h===
u.server)===d);return Wa({group:o,tenure:i.number,hints:l.slice(0,E.hints),invites:s,last:a,web:e.card?.value.web??null})}var Vc={alone:1e4,relayed:6e5};function Fv({purpose:r,is_relayed:e,answered_ago:t},{standing:n,failing_for:s}){let{alone:o,relayed:i}=Vc;return n==="Home"||n==="Authority"||r==="Upkeep"&&(t??1/0)<i?null:
r==="FirstCheck"?o:r==="Check"?Math.min(Math.max(s??i,o),i):e?n==="Former"?null:i:o}function z0(r,e){let[t,n]=[Fv(r,e),e.asked_ago??1/0];return t===null||n<t/2?"No":n<t?"Soon":r.is_relayed&&["FirstChe\
ck","Check"].includes(r.purpose)?"One":"Now"}function V0(r,e){let t=e-r*1e3;return Math.abs(t)<Vc.alone?Math.max(t,0):null}function X0({witness:r,time:e,record:t,path:n,signature:s},o){let i=(c,f)=>b.vouchNode(c<f?[c,f]:[f,c]),a=n.reduce(i,b.vouchLeaf(t));return o.has(t)?[r,b.vouch({witness:r,time:e,root:a}),s]:null}var Xc=class{last=null;set(e){this.last={time:e,steadyMs:performance.now(),wallMs:Date.now()}}get isKnown(){let{last:e}=this;if(!e)return!1;let[t,n]=[Date.now()-e.wallMs,performance.now()-e.steadyMs];
return n<6e4&&Math.abs(t-n)<1e4}guess(){let{last:e}=this;return e?Math.floor(e.time+(performance.now()-e.steadyMs)/1e3):Yc()}};function Yc(){return Math.min(Math.max(Math.floor(Date.now()/1e3),0),2**31)}var qv=1e3,Y0=["Soon","One","Now"],jv=1e4,Z0={least:30,most:3600},J0=M({first:I,last:I});function Q0({first:r,last:e}){return Math.min(Math.max(e-r,Z0.least),Z0.most)}function Kv(r,e){return{first:r?Math.
max(r.first,e-2*Q0(r)):e,last:e}}function $v(r){let e=Yc()-r.last;return e>=0&&e<Q0(r)}var hi=class{steadyMs;wallMs;constructor(e=0){[this.steadyMs,this.wallMs]=[performance.now()-e,Date.now()-e]}get elapsedMs(){
return Math.max(performance.now()-this.steadyMs,Math.abs(Date.now()-this.wallMs))}},Zc=class{user;directory;hasTakenVouch=!1;asked=new WeakMap;answered=null;constructor(e,t){this.user=e,this.directory=
t}wanted(e,t){let{card:n,held:s}=this.directory,i=(this.user.vouches?this.sourcesDue(e,t,Y0):[]).map(({server:a})=>a).slice(0,ma);return e==="Direct"?{witnesses:i,held:[s.known,n?.value.serial??0n]}:i.
length>0?{witnesses:i,held:null}:null}askAhead(e,t){this.user.vouches||this.ask(e,t)}async takeStaples(e,t,n,s){let{directory:o}=this;try{s.chain&&t==="Direct"&&o.learn(s.chain,e.server)}catch{}let{chain:i}=o;
if(!i||!this.user.vouches)return;let a=this.sourcesDue(t,n,Y0).flatMap(c=>{let f=s.vouches.find(({witness:d})=>d===c.server),l=f?V0(f.time,Date.now()):null;if(!f||l===null||l>=(this.asked.get(c)?.at.elapsedMs??
1/0))return[];let u=X0(f,i);return u?[{source:c,ageMs:l,claim:u}]:[]});if(!(a.length===0||!await Pa(a.map(({claim:c})=>c)))){for(let{source:c,ageMs:f}of a)this.heard(c,f);this.hasTakenVouch=!0}}async wait(e,t,n,s){
this.ask(e,t);let o=this.directory.sourceLinks().flatMap(c=>{let f=this.asked.get(c);return f?.awaited?[{server:c.server,asked:f}]:[]});o.length>0&&await Ir(Promise.all(o.map(({asked:c})=>c.awaited)),
Math.min(qv,n/2),s);let[{silences:i},a]=[this.directory,Yc()];for(let{server:c,asked:f}of o.filter(({asked:l})=>l.awaited))f.awaited=null,i.set(c,Kv(i.get(c),a));this.answered=new hi}heard(e,t){this.asked.
set(e,{at:new hi(t),isSilent:!1,failingSince:null,awaited:null}),this.directory.silences.delete(e.server)}sourcesDue(e,t,n){let{directory:s}=this,[o,i]=[s.usable,this.user.home?.server??null],a=e==="H\
ome"&&s.isRelay(i),c={purpose:t,is_relayed:a,answered_ago:this.answered?.elapsedMs??null},f=l=>l===i?"Home":l===o?.current.server?"Authority":o?.tenures.some(u=>u.server===l)?"Former":"Other";return[...new Set(
s.sourceLinks())].filter(l=>{let u=this.asked.get(l),d=u?.failingSince?u.failingSince.elapsedMs-u.at.elapsedMs:null,h=u?.at.elapsedMs??null;return n.includes(z0(c,{standing:f(l.server),asked_ago:h,failing_for:d}))})}ask(e,t){
if(!this.directory.usable)return;let n=this.sourcesDue(e,t,["One"]),s=n.splice(Math.floor(Math.random()*n.length),1);for(let o of[...this.sourcesDue(e,t,["Now"]),...s])this.question(o)}question(e){let{
directory:t}=this,[n,s]=[this.asked.get(e),t.silences.get(e.server)],o={at:new hi,isSilent:!0,failingSince:n?.failingSince??null,awaited:null},a=zt(c=>t.ask(e,{...c,isErrand:!1,isUrgent:!0}),jv,F(),e).
then(({outcome:c})=>{[o.isSilent,o.awaited]=[c==="Silent",null],o.failingSince=c==="Answered"?null:o.failingSince??o.at,c==="Answered"&&t.silences.delete(e.server),e.server!==t.chain?.current.server&&
e.disconnect()});!n?.isSilent&&!(s&&$v(s))&&(o.awaited=a),this.asked.set(e,o)}};var pi=1024,Wv={Message:256,Removal:1024,Other:256,Unlanded:256},Gv=262144,eg=M({items:T(r0),madeWay:_}),no=class{byKey=new Map;madeWay=0n;end=0n;base=new Set;changed=()=>{};all(){return[...this.byKey.
values()]}get(e){return this.latest({isPlain:!1,id:e})}latest(e){return this.byKey.get(Tn(e))}find(e){for(let t of this.byKey.values())if(t.authorHash===e)return t}retractedBy({author:e,content:t}){return t.
kind==="Retract"?this.find(b.author([e,t.salt_hash])):void 0}add(e,t){let n=this.all().filter(({isPlain:s})=>!s);if(n.filter(vt).length>=pi)throw new RangeError(`${pi} entries are waiting in the outbo\
x already`);if(n.filter(ls).length>=pi)throw new RangeError(`${pi} items of the outbox have failed; retry or discard some`);this.push(Mc(e,t)),this.trim()}push(e){let t={...e,number:this.end++};return this.
byKey.set(Tn(t),t),this.changed(),t}change(e,t){let n=Object.entries(t).some(([i,a])=>e[i]!==a);if(this.latest(e)!==e||!n)return;let s={...e,...t},o=s.signings+Number(vt(e)&&ls(s));this.byKey.set(Tn(e),
{...s,signings:o,changes:o>e.signings?0:e.changes+1}),this.changed()}changeAll(e){for(let t of this.byKey.values()){let n=e(t);n&&this.change(t,n)}}saved(){return{items:this.all(),madeWay:this.madeWay}}noteStored(e){
this.base=new Set(e.map(({authorHash:t})=>t))}merge({items:e,madeWay:t}){let[n,s]=[this.all(),new Map(e.map(i=>[Tn(i),i]))],o=kt((e.at(-1)?.number??-1n)+1n,t);for(let[i,a]of this.byKey){let c=s.get(i);
c?s.set(i,s0(a,c)):this.base.has(a.authorHash)?a.number>=t&&s.set(i,a):(s.set(i,a.number<o?{...a,number:o}:a),o=kt(a.number,o)+1n)}this.noteStored(e),this.byKey=new Map([...s].sort(([,i],[,a])=>Number(
i.number-a.number))),[this.madeWay,this.end]=[kt(this.madeWay,t),kt(this.end,o)],this.trim(),(n.length!==this.byKey.size||this.all().some((i,a)=>i!==n[a]))&&this.changed()}trim(){let e=new Map,t=0;for(let[
n,s]of[...this.byKey].reverse()){if(t+=+!s.isPlain,!s.isPlain&&(vt(s)||ls(s)))continue;let[o,i]=[s.landings.length>0?s.kind:"Unlanded",Rc(s)],a=e.get(o)??{count:0,bytes:0};e.set(o,a),a.bytes+=i;let c=++a.
count>Wv[o];(s.isPlain?c:t>pi)?(this.madeWay=kt(this.madeWay,s.number+1n),this.byKey.delete(n)):s.addressed&&(c||i>0&&a.bytes>Gv)&&this.byKey.set(n,{...s,...cs})}}};var zv=M({record:S,position:_,time:I,addressed:St,bytes:I}),rg=M({own:T(zv),outbox:T(M(zu))});function tg({record:r,position:e,time:t,addressed:n}){return{position:e,time:t,stream:n.stream,record:r}}function ng({
own:r,outbox:e}){let[t,n]=[new no,new Map(r.map(s=>[Lt(s.addressed.entry),s]))];for(let s of e){let[{status:o,stream:i},a]=[s,n.get(s.authorHash)],c=o.kind==="Discarded"?null:s.addressed??a?.addressed??
null,f=a?[tg(a)]:[];o.kind==="Sent"&&(f=ni(f,{position:o.position,time:a?.time??s.lastDeadline,stream:i,record:o.record}));let l=s.addressed?.entry.deadline?s.since:null,u=c?ri(c.entry.content):"Messa\
ge";t.push({...s,...Vu,isPlain:!1,kind:u,addressed:c,landings:f,unanswered:l})}for(let s of r)ii(t,s.addressed,tg(s));return t.saved()}var sg=6,og={group:S,chain:Ct,hints:T(We)},ig={...og,heads:T(Vo),receipts:T(Vo),cursors:T(le(S,si))},ag={...ig,isResumed:Ue,left:T(le(S,_))},cg={...ag,own:T(S),statements:T(ce(Er)),unused:I,silences:T(
le(C,J0))},fg={...cg,left:T(le(S,si)),losses:Sm},lg=M({...fg,record:eg,markers:T(qo),trails:T(le(S,_0))}),Vv=M({...fg,lists:rg,markers:T(qo)}),Xv=M(cg),Yv={numberings:[],aside:[]},Zv=M(ag),Jv=M(ig),Qv=M(
{...og,heads:T(gn),cursors:T(le(S,_))});function mi({heads:r,receipts:e,own:t,statements:n}){let s=new Map(n.flatMap(a=>mr(a).map(({id:c})=>[`${a.value.tenure} ${c}`,a]))),o=new Set(t),i=a=>({...a,isOwn:o.
has(a.id),statement:s.get(`${a.tenure} ${a.id}`)});return{heads:r.map(i),receipts:e.map(i)}}function ud(r){return Ks.encode(se(le(gt,lg),[sg,{...r,unused:0}]))}function dd(r){try{let e=Ks.decode(r.trim());
if(e[0]===sg)return Ie(lg,e.subarray(1));if(e[0]===5){let{lists:t,...n}=Ie(Vv,e.subarray(1));return{...n,record:ng(t),trails:[]}}if(e[0]===4)return ug(Ie(Xv,e.subarray(1)));if(e[0]===3)return ld(Ie(Zv,
e.subarray(1)));if(e[0]===2){let t=Ie(Jv,e.subarray(1));return ld({...t,isResumed:t.cursors.length>0,left:[]})}if(e[0]===1){let t=Ie(Qv,e.subarray(1)),n=t.chain.records.filter(({kind:i})=>i==="Handoff").
length,s=t.heads.map(i=>({...i,tenure:n})),o=dg(t.cursors);return ld({...t,heads:s,receipts:[],cursors:o,isResumed:o.length>0,left:[]})}}catch{}throw new RangeError("this is not a saved group, or it i\
s from another version")}function ld(r){return ug({...r,own:r.receipts.map(({id:e})=>e),statements:[],silences:[],unused:0})}function ug(r){return{...r,left:dg(r.left),losses:Yv,record:{items:[],madeWay:0n},
markers:[],trails:[]}}function dg(r){return r.map(([e,t])=>[e,wr(t)])}var hg=72,e1=E.deadlineS-60;function pg({homeHint:r},e){let t=[...r?[r]:[],...e.filter(({server:n})=>n!==r?.server)];return{heads:[],homes:t.slice(0,E.mandateHomes),statements:[]}}async function mg(r,e,t){
let{requester:n,reader:s,directory:o}=r,{value:i,hangUp:a}=await n.ask({kind:"Heads"},Zs,{signal:F()});a();let{heads:c,receipts:f}=mi(s.saved()),l=f.toSorted((g,y)=>(y.statement?.value.time??0)-(g.statement?.
value.time??0)),u=[...c,...l].filter(g=>g.tenure===t&&g.id!==be),[d,h]=[[],new Set],p=E.mandateHeads*hg;for(let{stream:g,statement:y}of[{stream:o.group,statement:i.answer.statement},...u]){if(y?.value.
tenure!==t||h.has(g))continue;let[w,{length:k}]=[t1(y.value,n.time.guess()),se(ce(Er),y)];if(!(!w.includes(g)||k>p)){p-=k;for(let v of w)h.add(v);if(d.push(y)===E.mandateStatements)break}}let m=new Set(
d.flatMap(mr).map(({id:g})=>g));return{...e,statements:d,heads:u.filter(({id:g})=>!m.has(g)).slice(0,p/hg)}}function t1(r,e){let{heads:t,request:n,tenure:s,time:o}=r,i=n?t.map(({stream:c})=>({stream:c,
time:o})):[],a=ei(r).filter(c=>c.tenure===s);return[...i,...a].filter(c=>e<=c.time+e1).map(({stream:c})=>c)}var Jc=5e3,r1=1024;async function gi(r,e,t){try{return await t()}catch(n){if(n instanceof re&&await hd(r,e))return t();throw n}}async function hd(r,e){let t=r.directory.chain?.current;return t?.server===
e.server&&Qc(r,t.number,e,F())}async function wg(r,e,t){let n=i=>r.requester.learnTime(i),s=async i=>{await Qc(r,e,t,i).catch(()=>!1)||await pd(r,e,t,i)},o=i=>[n(i),s(i).then(()=>n(i))];await gi(r,t,()=>ct(
o,1/0,F()))}async function pd(r,e,t,n){do await Tt(Jc,n);while(!await Qc(r,e,t,n))}async function yg(r){let{chain:e,card:t}=r.directory,[n,s]=e?.tenures.slice(-2)??[];!n||!s||!t||s.copied!==null||n.server===
s.server||r.directory.isServedAfter(n.number)||await Qc(r,s.number,{...t.value.hint,web:t.value.web},F(),r.user.key.public)}async function Qc(r,e,t,n,s=null){let{user:o,directory:i}=r,a=i.chain?.tenures[e-
1]?.server;if(!a)return!1;let c=o.cards.get(a)?.value,f=[...c?[{...c.hint,web:c.web}]:[],...i.savedHints],l=async d=>{let h=await gg(r,o.links.to(a,f),{tenure:e-1,parcel:d,member:s},n);return h?.kind===
"Parcel"?h.value:null},u=s?await l(null):null;if(s&&!u)return!1;for(let d=0;d<r1;d++){let h=await gg(r,Dt(r,t),{tenure:e,parcel:u,member:s},n);if(h?.kind==="Chain")return i.learn(h.value,t.server).tenures[e]?.
server===t.server;if(h?.kind!=="Parcel"||(u=await l(h.value),!u))break}return!1}async function gg(r,e,t,n){let s=await lr(r),o={server:e.server,group:s.group,...t},a={kind:"Deliver",value:(t.member?r.
user.key.first:Jt(r.user,s)).signed(b.delivery,o)};return(await ct(f=>[e.call(a,{signal:f}).catch(()=>null)],r.user.timeLimitMs+Jc,n))?.first??null}function ke(r,e){return r<<e|r>>>32-e}function md(r,e,t,n,s){let o=Zl(r,e,!1);if(e&&(yn(o,t)||yn(o,n)))throw new RangeError("output overlapping key or nonce is not supported");if(e&&s&&yn(o,s))throw new RangeError("output overlapping AAD \
is not supported");return o}var xg=4194304,Ft=1/4194304,n1=1/4294967296;function bg(r,e){let t=0;for(let o=0;o<5;o++){let i=r[e+o]+t;t=Math.floor(i*Ft),r[e+o]=i-t*xg}let n=r[e+5]+t;t=Math.floor(n/1048576),r[e+5]=n-t*1048576;let s=r[e]+t*5;t=Math.floor(s*Ft),r[e]=s-t*xg;for(let o=1;o<
5;o++){let i=r[e+o]+t;t=i>>>22,r[e+o]=i&4194303}n=r[e+5]+t,t=n>>>20,r[e+5]=n&1048575,s=r[e]+t*5,t=s>>>22,r[e]=s&4194303,r[e+1]+=t}function s1(r){let e=r[6],t=r[7],n=r[8],s=r[9],o=r[10],i=r[11],a=20*t,
c=20*n,f=20*s,l=20*o,u=20*i;r[12]=e*e+t*u+n*l+s*f+o*c+i*a,r[13]=e*t+t*e+n*u+s*l+o*f+i*c,r[14]=e*n+t*t+n*e+s*u+o*l+i*f,r[15]=e*s+t*n+n*t+s*e+o*u+i*l,r[16]=e*o+t*s+n*n+s*t+o*e+i*u,r[17]=e*i+t*o+n*s+s*n+
o*t+i*e,bg(r,12)}function gd(r,e,t){let n=r[0],s=r[1],o=r[2],i=r[3],a=r[4],c=r[5],f=r[6],l=r[7],u=r[8],d=r[9],h=r[10],p=r[11],m=r[12],g=r[13],y=r[14],w=r[15],k=r[16],v=r[17],A=20*l,R=20*u,U=20*d,L=20*
h,J=20*p,j=20*g,q=20*y,Q=20*w,K=20*k,$=20*v;for(let W=0;W<t;W+=8){let O=e[W],H=e[W+1],D=e[W+2],Z=e[W+3],oe=e[W+4],ie=e[W+5],ne=e[W+6],ve=e[W+7];n+=O&4194303,s+=(O>>>22|H<<10)&4194303,o+=(H>>>12|D<<20)&
4194303,i+=D>>>2&4194303,a+=(D>>>24|Z<<8)&4194303,c+=Z>>>14|262144;let He=oe&4194303,_e=(oe>>>22|ie<<10)&4194303,Fe=(ie>>>12|ne<<20)&4194303,Ye=ne>>>2&4194303,dt=(ne>>>24|ve<<8)&4194303,nt=ve>>>14|262144,
jt=n*m+s*$+o*K+i*Q+a*q+c*j+He*f+_e*J+Fe*L+Ye*U+dt*R+nt*A,Fr=n*g+s*m+o*$+i*K+a*Q+c*q+He*l+_e*f+Fe*J+Ye*L+dt*U+nt*R,ln=n*y+s*g+o*m+i*$+a*K+c*Q+He*u+_e*l+Fe*f+Ye*J+dt*L+nt*U,Dn=n*w+s*y+o*g+i*m+a*$+c*K+He*
d+_e*u+Fe*l+Ye*f+dt*J+nt*L,Ss=n*k+s*w+o*y+i*g+a*m+c*$+He*h+_e*d+Fe*u+Ye*l+dt*f+nt*J,Es=n*v+s*k+o*w+i*y+a*g+c*m+He*p+_e*h+Fe*d+Ye*u+dt*l+nt*f,As=jt*Ft|0,Os=Fr*Ft|0,Ms=ln*Ft|0,Rs=Dn*Ft|0,pl=Ss*Ft|0,ml=Es*
Ft|0,Ni=(jt&4194303)+ml*20,Hi=(Fr&4194303)+As,Pi=(ln&4194303)+Os,Fn=(Dn&4194303)+Ms,Se=(Ss&4194303)+Rs,Ee=(Es&4194303)+pl;n=(Ni&4194303)+(Ee>>>22)*20,s=(Hi&4194303)+(Ni>>>22),o=(Pi&4194303)+(Hi>>>22),
i=(Fn&4194303)+(Pi>>>22),a=(Se&4194303)+(Fn>>>22),c=(Ee&4194303)+(Se>>>22)}r[0]=n,r[1]=s,r[2]=o,r[3]=i,r[4]=a,r[5]=c}function ef(r,e,t,n,s,o=262144){let i=r[6],a=r[7],c=r[8],f=r[9],l=r[10],u=r[11],d=20*
a,h=20*c,p=20*f,m=20*l,g=20*u,y=r[0]+(e&4194303),w=r[1]+((e>>>22|t<<10)&4194303),k=r[2]+((t>>>12|n<<20)&4194303),v=r[3]+(n>>>2&4194303),A=r[4]+((n>>>24|s<<8)&4194303),R=r[5]+(s>>>14|o),U=y*i+w*g+k*m+v*
p+A*h+R*d,L=y*a+w*i+k*g+v*m+A*p+R*h,J=y*c+w*a+k*i+v*g+A*m+R*p,j=y*f+w*c+k*a+v*i+A*g+R*m,q=y*l+w*f+k*c+v*a+A*i+R*g,Q=y*u+w*l+k*f+v*c+A*a+R*i,K=U*Ft|0,$=L*Ft|0,W=J*Ft|0,O=j*Ft|0,H=q*Ft|0,D=Q*Ft|0,Z=(U&4194303)+
D*20,oe=(L&4194303)+K,ie=(J&4194303)+$,ne=(j&4194303)+W,ve=(q&4194303)+O,He=(Q&4194303)+H;r[0]=(Z&4194303)+(He>>>22)*20,r[1]=(oe&4194303)+(Z>>>22),r[2]=(ie&4194303)+(oe>>>22),r[3]=(ne&4194303)+(ie>>>22),
r[4]=(ve&4194303)+(ne>>>22),r[5]=(He&4194303)+(ve>>>22)}function wd(r,e,t,n,s,o){e&=268435455,t&=268435452,n&=268435452,s&=268435452,r.fill(0,0,6),r[6]=e&4194303,r[7]=(e>>>22|t<<10)&4194303,r[8]=(t>>>
12|n<<20)&4194303,r[9]=n>>>2&4194303,r[10]=(n>>>24|s<<8)&4194303,r[11]=s>>>14,o&&s1(r)}function vg(r,e,t,n){bg(r,0);let s=r[0],o=r[1],i=r[2],a=r[3],c=r[4],f=r[5],l=s+5,u=l>>>22;l&=4194303;let d=o+u;u=
d>>>22,d&=4194303;let h=i+u;u=h>>>22,h&=4194303;let p=a+u;u=p>>>22,p&=4194303;let m=c+u;u=m>>>22,m&=4194303;let g=f+u;u=g>>>20,g&=1048575;let y=-u,w=~y;s=s&w|l&y,o=o&w|d&y,i=i&w|h&y,a=a&w|p&y,c=c&w|m&
y,f=f&w|g&y;let k=0;for(let v=0;v<4;v++){k=(v===0?(s|o<<22)>>>0:v===1?(o>>>10|i<<12)>>>0:v===2?(i>>>20|a<<2|c<<24)>>>0:(c>>>8|f<<14)>>>0)+e[v]+Math.floor(k*n1);let R=k|0;t[n+v*4]=R,t[n+v*4+1]=R>>>8,t[n+
v*4+2]=R>>>16,t[n+v*4+3]=R>>>24}}function wi(r,e,t,n,s,o=20){let i=r[0],a=r[1],c=r[2],f=r[3],l=e[0],u=e[1],d=e[2],h=e[3],p=e[4],m=e[5],g=e[6],y=e[7],w=s,k=t[0],v=t[1],A=t[2],R=i,U=a,L=c,J=f,j=l,q=u,Q=d,K=h,$=p,W=m,O=g,H=y,D=w,Z=k,oe=v,
ie=A;for(let ve=0;ve<o;ve+=2)R=R+j|0,D=ke(D^R,16),$=$+D|0,j=ke(j^$,12),R=R+j|0,D=ke(D^R,8),$=$+D|0,j=ke(j^$,7),U=U+q|0,Z=ke(Z^U,16),W=W+Z|0,q=ke(q^W,12),U=U+q|0,Z=ke(Z^U,8),W=W+Z|0,q=ke(q^W,7),L=L+Q|0,
oe=ke(oe^L,16),O=O+oe|0,Q=ke(Q^O,12),L=L+Q|0,oe=ke(oe^L,8),O=O+oe|0,Q=ke(Q^O,7),J=J+K|0,ie=ke(ie^J,16),H=H+ie|0,K=ke(K^H,12),J=J+K|0,ie=ke(ie^J,8),H=H+ie|0,K=ke(K^H,7),R=R+q|0,ie=ke(ie^R,16),O=O+ie|0,
q=ke(q^O,12),R=R+q|0,ie=ke(ie^R,8),O=O+ie|0,q=ke(q^O,7),U=U+Q|0,D=ke(D^U,16),H=H+D|0,Q=ke(Q^H,12),U=U+Q|0,D=ke(D^U,8),H=H+D|0,Q=ke(Q^H,7),L=L+K|0,Z=ke(Z^L,16),$=$+Z|0,K=ke(K^$,12),L=L+K|0,Z=ke(Z^L,8),
$=$+Z|0,K=ke(K^$,7),J=J+j|0,oe=ke(oe^J,16),W=W+oe|0,j=ke(j^W,12),J=J+j|0,oe=ke(oe^J,8),W=W+oe|0,j=ke(j^W,7);let ne=0;n[ne++]=i+R|0,n[ne++]=a+U|0,n[ne++]=c+L|0,n[ne++]=f+J|0,n[ne++]=l+j|0,n[ne++]=u+q|0,
n[ne++]=d+Q|0,n[ne++]=h+K|0,n[ne++]=p+$|0,n[ne++]=m+W|0,n[ne++]=g+O|0,n[ne++]=y+H|0,n[ne++]=w+D|0,n[ne++]=k+Z|0,n[ne++]=v+oe|0,n[ne++]=A+ie|0}var nn=Uint32Array.of(1634760805,857760878,2036477234,1797285236),_t=new Uint32Array(8),yr=new Uint32Array(3),Bn=new Uint32Array(4),o1=Bn.subarray(1),Nn=new Uint8Array(64),Ke=new Uint32Array(Nn.buffer),
Lg=new Uint8Array(4096),kg=new Int32Array(Lg.buffer),sn=new Float64Array(18),ws=new Uint32Array(4),yd=new Uint8Array(16);function ut(r,e){return r[e]|r[e+1]<<8|r[e+2]<<16|r[e+3]<<24}var i1=4294967294*64;function Sg(r){if(r>i1)throw new Error("arx: counter overflow")}function Eg(r,e,t){r.length!==32&&xt(r,32,"arx key");for(let n=0;n<
8;n++)_t[n]=ut(r,n*4);if(t){if(e.length!==24)throw new Error("arx: extended nonce must be 24 bytes");for(let n=0;n<4;n++)Bn[n]=ut(e,n*4);wi(nn,_t,o1,Ke,Bn[0]),_t[0]=Ke[0]-nn[0]|0,_t[1]=Ke[1]-nn[1]|0,_t[2]=
Ke[2]-nn[2]|0,_t[3]=Ke[3]-nn[3]|0,_t[4]=Ke[12]-Bn[0]|0,_t[5]=Ke[13]-Bn[1]|0,_t[6]=Ke[14]-Bn[2]|0,_t[7]=Ke[15]-Bn[3]|0,yr[0]=0,yr[1]=ut(e,16),yr[2]=ut(e,20)}else{if(e.length!==12)throw new Error("arx: \
nonce must be 12 or 16 bytes");yr[0]=ut(e,0),yr[1]=ut(e,4),yr[2]=ut(e,8)}}function Ag(r,e){let t=r.length,n=t-t%64,s=1;if(n>0)if(Ar&&((r.byteOffset|e.byteOffset)&3)===0){let i=Mo(r),a=Mo(e),c=n/4;for(let f=0;f<
c;f+=16,s++){wi(nn,_t,yr,Ke,s);for(let l=0;l<16;l++)a[f+l]=i[f+l]^Ke[l]}}else for(let i=0;i<n;i+=64,s++){wi(nn,_t,yr,Ke,s),Ar||To(Ke);for(let a=0;a<64;a++)e[i+a]=r[i+a]^Nn[a]}let o=t-n;if(o>0){wi(nn,_t,
yr,Ke,s),Ar||To(Ke);for(let i=0;i<o;i++)e[n+i]=r[n+i]^Nn[i]}}function Og(r){let e=r.length,t=0;if(e>=128&&Ar){let o=e-e%32;if((r.byteOffset&3)===0)gd(sn,new Int32Array(r.buffer,r.byteOffset,o/4),o/4),
t=o;else{for(;t<o;){let i=Math.min(4096,o-t);Lg.set(r.subarray(t,t+i)),gd(sn,kg,i>>>2),t+=i}kg.fill(0)}}let n=e-e%16;for(;t<n;t+=16)ef(sn,ut(r,t),ut(r,t+4),ut(r,t+8),ut(r,t+12));let s=e-n;if(s>0){Ke.fill(
0,0,4);for(let o=0;o<s;o++)Nn[o]=r[n+o];ef(sn,ut(Nn,0),ut(Nn,4),ut(Nn,8),ut(Nn,12))}}function Mg(r,e,t,n,s){let o=e?e.length:0,i=Ar&&(r.length>=128||o>=128);if(s){for(let a=0;a<4;a++)ws[a]=ut(s,16+a*4)>>>
0;wd(sn,ut(s,0),ut(s,4),ut(s,8),ut(s,12),i)}else wi(nn,_t,yr,Ke,0),ws[0]=Ke[4],ws[1]=Ke[5],ws[2]=Ke[6],ws[3]=Ke[7],wd(sn,Ke[0]|0,Ke[1]|0,Ke[2]|0,Ke[3]|0,i);o>0&&Og(e),r.length>0&&Og(r),ef(sn,o|0,Math.
floor(o/4294967296)|0,r.length|0,Math.floor(r.length/4294967296)|0),vg(sn,ws,t,n)}function Rg(r){_t.fill(0),yr.fill(0),Bn.fill(0),Ke.fill(0),sn.fill(0),ws.fill(0),r&&yd.fill(0)}function Tg(r){return r===
void 0?void 0:xt(r,void 0,"AAD").subarray(0,r.length)}function a1(r){return(e,t,n,...s)=>(Lo(s,!0),{encrypt(o,i){let a=Tg(n),c=o.length;Sg(c);let f=md(c+16,i,e,t,a),l=f.subarray(0,c);try{Eg(e,t,r);let u=o;
return i&&yn(o,l)&&o.byteOffset<l.byteOffset&&(l.set(o),u=l),Ag(u,l),Mg(l,a,f,c),f}finally{Rg(!1)}},decrypt(o,i){let a=Tg(n),c=o.length-16;Sg(c);let f=md(c,i,e,t),l=o.subarray(0,c),u=o.subarray(c);try{
if(Eg(e,t,r),Mg(l,a,yd,0),!xa(u,yd))throw new Error("invalid tag");let d=l;return i&&yn(l,f)&&l.byteOffset<f.byteOffset&&(f.set(l),d=f),Ag(d,f),f}finally{Rg(!0)}}})}var Ig=ba({blockSize:64,nonceLength:12,tagLength:16,withAAD:!0},a1(!1));var c1="00".repeat(64),f1=le(S,T(qe));function rf(r){return{...r,entries:r.entries.slice(0,1)}}var tf=class{to;#e;#t;constructor(e,t=new Ot){this.to=e,this.#e=t.public;try{let n=Vn.utils.toMontgomerySecret(
$e(t.exportSeed()));this.#t=Ze(Ep.getSharedSecret(n,Vn.utils.toMontgomery($e(e))))}catch{this.#t=null}}seal(e){if(!this.#t)return rf(e);let t=e.entries.slice(1).map(({entry:c})=>c.signature),n=e.entries.
map((c,f)=>f?{...c,entry:{...c.entry,signature:c1}}:c),s=se(f1,[b.submit({...e,entries:n}),t]),o=b.parcelKey({use:"parcel",shared:this.#t,receiver:this.to,salt:e.nonce}),a=Ig($e(o),new Uint8Array(12)).
encrypt(Kt(se(I,s.length),s));return{...e,entries:n,sealed:{from:this.#e,parcel:{salt:e.nonce,bytes:a}}}}};var so=class extends Map{oldest=this.keys();trim(e){for(;this.size>e;)this.delete(this.oldest.next().value)}};function _g(r,{recovery:e,appointment:t,number:n,key:s,signature:o}){return[[r,b.appointment([r,e]),t],[e,b.certificate({user:r,number:n,key:s}),o]]}function Cg({author:r,content:e,annex:{signer:t},signature:n},s,o){
let i=t.kind==="Certified"?t.value:null,a=[...i?_g(r,i):[],...e.kind==="Certify"||e.kind==="CertifyAtHome"?_g(e.user,e.certificate):[]],c=f=>!o.has(f.join())&&o.add(f.join());return[[i?.key??r,s,n],...a.
filter(c)]}var nf=r=>[`Owner ${r}`,`Moderator ${r}`];function sf({author:r,content:e}){return e.kind==="Expire"?`Retention ${e.retention_s}`:Ju(e)?`Eraser ${r}`:Cc(e)?`Owner ${r}`:e.kind==="Purge"||e.kind==="Set"?
`Moderator ${r}`:null}function Hg(r,e){if(!e?.startsWith("Eraser"))return r.has(e);let t=n=>r.has(e.replace("Eraser",n));return t("Owner")||t("Moderator")&&r.has("Unguarded")}function Pg({author:r,content:e}){
if(e.kind==="Create")return e.history==="Full"?nf(r):[...nf(r),"Floor"];if(e.kind==="PassOwnership")return nf(e.user);if(e.kind==="SetRole")return e.role==="Moderator"?[`Moderator ${e.user}`]:[];let t=e.
kind==="Set"?e.value:null;return t?.kind==="RetentionS"&&t.value!==null?[`Retention ${t.value}`]:t?.kind==="Rule"?t.value.kind==="Guarded"&&!t.value.value?["Unguarded"]:[]:Yt(e)?["Floor"]:[]}function Bg({
author:r,content:e}){let t=`Moderator ${r}`;return e.kind==="Invite"?[`Invited ${e.key}`,t]:e.kind==="Offer"?[`Invited ${e.user}`,t]:e.kind==="Join"?[`Joined ${r}`,`Invited ${e.invite}`]:e.kind==="Lea\
ve"?[`Gone ${r}`,null]:e.kind==="Kick"||e.kind==="Ban"?[`Gone ${e.user}`,t]:null}function l1(r,{joined:e,joined_at:t}){return Pg(r).includes("Floor")&&Cm(r)<e&&r.deadline<=t+E.deadlineS}function Ug({group:r,
records:[e]},t){let n=e?.kind==="Genesis"?e.charter.value.salt:"";return wc(t===r?n:t)}function Ng(r,e,t,n){let[{group:s,records:o,tenures:i},a]=[r,e!==r.group],c=Ug(r,e)!==null,f=o.flatMap(p=>p.kind===
"Owner"?[p.change.value.owner]:[]),l=new Set(a?[]:[...i.map(({owner:p})=>p),...f].flatMap(nf));c||l.add("Unguarded");let u=new Set(i.map(({key:p})=>p)),d=!1,h=p=>{let[{author:m,content:g},y]=[p,Bg(p)];
return y?y[1]===null||l.has(y[1]):g.kind==="Create"?a?ss(s,p)===e:m===i[0]?.owner:Hg(l,sf(p))?!0:g.kind!=="PassOwnership"||!a||!u.has(m)?!1:!c||d&&(l.has(`Invited ${g.user}`)||l.has(`Joined ${g.user}`))};
for(let p of t){let m=Bg(p),g=m?[m[0]]:Pg(p);x(g.length>0&&h(p),"Warrant");for(let w of g)l.add(w);let y=p.content.kind==="PassOwnership"?p.content.user:_r(p)??p.author;d||=l.has(`Owner ${y}`)&&[l,n].
some(w=>w?.has(`Gone ${y}`))}return l}function Dg(r,e,t,n,s){let[o,i]=[e!==r.group,Ug(r,e)],c=(!o||i!==null||t?.floor===0n?n:[]).flatMap(({entry:d})=>d?.content.kind==="Purge"||d?.content.kind==="Expi\
re"?[sf(d)]:[]);if(t?.floor&&i==="Full"&&x(s.some(d=>l1(d,t)),"Warrant"),c.length===0&&s.length===0)return[];let f=o&&i?Math.max(0,s.findIndex(({content:d})=>d.kind==="Create")):0,l=f>0?Ng(r,r.group,s.
slice(0,f)):void 0,u=Ng(r,e,s.slice(f),l);return x(c.every(d=>Hg(u,d)),"Warrant"),s.map((d,h)=>({stream:h<f?r.group:e,entry:d}))}function of({stream:r,index:e,id:t}){return{stream:r,position:e,id:t}}function*xd(r,e){for(let t=0;t<e&&r.left>0;t++){let n=r.left>=2?r.number(2):Number.POSITIVE_INFINITY;if(n>r.left)return yield null;
yield r.take(n)}}function Fg(r){return r.kind!=="Withheld"&&r.changes[0]?.kind==="Settings"}function bd({entry:r},e){x(r?.content.kind!=="Expire"||r.content.retention_s===e.retention_s,"Entry")}function vd({
entry:r,index:e},{losses:t}){if(r?.content.kind!=="Missing")return;let n=t.find(s=>fe(s)+1n===e);x(n!==void 0&&r.content.ranges.every(({end:s})=>s<=n),"Entry")}var Hn=class{chain;signed=[];proofs=[];isOwedASlot=!1;constructor(e){
this.chain=e}skip(e,t,n,s=!1){x(n!=="Full"&&!this.isOwedASlot,"Skipped");let o=Fm(e,t);this.isOwedASlot=t.last.kind==="Id",x(o.stream===e.stream,"Head"),x(o.tenure===e.tenure,"Tenure");let[i,a]=[e.messages,
o.messages],c=n==="Heads"||s&&os(a)===os(i),f=a===i||c&&Ys(a)>Ys(i);return x(f&&o.roots.settings===e.roots.settings,"Skipped"),o}link(e,t,n=E.slots){return this.linkEach(e,[...xd(new nr(t),n+1)],n)}linkEach(e,t,n){
x(t.length>=1&&t.length<=n,"Range");let s=e,o=t.map(i=>{x(i,"Malformed");let a=Ie(Oh,i);x(!(this.isOwedASlot&&Fg(a)),"Skipped"),this.isOwedASlot=!1;let c=qm(s,a),{header:f}=c,[l,u]=[this.chain.tenures[s.
tenure],this.chain.tenures[f.tenure]];s=c.tip,x(l&&u,"Tenure");let[{stream:d,position:h},p,m]=[f,s.previous,s.roots.settings],g=a.kind!=="Withheld"&&a.changes.some(({kind:v})=>v==="Roster"),y=f.class!==
"Message"&&f.class!=="Purge"&&!Fg(a),w={stream:d,position:Ae(u,h),index:h,id:p,header:f,settingsRoot:m,isSkippable:y,changesRoster:g};if(a.kind==="Withheld")return{...w,entry:null,purge:Ae(u,0n)+a.purge};
let{content:k}=a.entry;if(k.kind==="Loss"){let v=u.copied!==null&&u.number>l.number;x(v&&k.first_lost===Ae(l,h),"Tenure")}return this.checkEntry(a.entry,f),this.signed.push({entry:a.entry,digest:c.digest}),
Object.assign(w,{entry:a.entry,purge:a.kind==="Full"?null:Ae(u,0n)+a.purge})});return{tip:s,commits:o}}checkEntry(e,t){let{content:n}=e,{group:s,tenures:o}=this.chain;if(x(e.version>=vr&&e.version<=Ls,
"Malformed"),x(Nm(s,e,t),"Entry"),n.kind==="Loss"&&n.owner&&x(t.stream===s&&n.owner.user===o[t.tenure]?.owner,"Entry"),x(!Jo(n)||e.author===o[t.tenure]?.key,"Author"),n.kind!=="Seal")return;let i=o[t.
tenure+1];x(n.position===t.position&&n.previous===t.previous,"Seal"),x(!i||n.server===i.server&&i.copied===null,"Seal")}walk(e,{span:t,skips:n},s=!1){let[o,i]=[[],new nr(t.slots)],a=Um(this.chain.group,
e,t.opening);for(let f of xd(new nr(n),1/0)){x(f,"Malformed");let l=Ie($l,f),u=Math.min(Number(l.positions.start-a.tree.size),E.slots+1),d=this.linkEach(a,[...xd(i,u)],E.slots-o.length);o.push(...d.commits),
a=this.skip(d.tip,l,"Messages",s)}let c=this.link(a,i.take(i.left),E.slots-o.length);return{tip:c.tip,commits:[...o,...c.commits],lastRun:a}}span(e,t,n=new Uint8Array,s=!1){let{tip:o,commits:i}=this.walk(
e.stream,{span:t,skips:n},s);return x(e.tree.descendsFrom(o.tree,t.closing),"Head"),i}single(e,t){let[n,...s]=this.span(e,t);return x(n&&s.length===0,"Shape"),n}justify(e,t,n,s){x(n.purges.length<=s.length,
"Shape");let o=n.purges.map(u=>this.single(e,u));kd(s,o);for(let u of[...s,...o])vd(u,t);for(let u of o)u.settingsRoot===e.roots.settings&&bd(u,t);let[i,a]=[n.span.opening.position,s.at(-1)?.index??0n],
c=({index:u})=>i<=u&&u<a,f=o.filter(c).map(u=>{let d=s[s.findIndex(({index:h})=>h>=u.index)-1];return d&&d.settingsRoot!==u.settingsRoot?{...u,isAmongSkippedSettings:!0}:u}),l=new Map([...f,...s].map(
u=>[u.index,u]));return s.splice(0,s.length,...[...l.values()].sort((u,d)=>Number(u.index-d.index))),o.filter(u=>!c(u))}warrant(e,t,n,s){let{group:o}=this.chain;for(let{stream:i,entry:a}of Dg(this.chain,
e,t,n,s)){let{author:c,content:f}=a;this.signed.push({entry:a,digest:Vt(o,i,a)}),f.kind==="Join"&&this.proofs.push([f.invite,b.admission({group:o,stream:i,user:c}),f.proof])}}async finish(){let e=new Set,
t=this.signed.flatMap(({entry:n,digest:s})=>Cg(n,s,e));return x(await Pa([...t,...this.proofs]),"Author"),hm}};function kd(r,e=[]){let t=new Map([...r,...e].map(n=>[n.index,n]));for(let n of r){if(n.purge===
null)continue;let s=t.get(n.purge-(n.position-n.index));x(s&&Kg(s,n),"Withheld")}}function qg(r){let e=({header:t,entry:n},s)=>{let o=r[s-1];return o&&yc(o.header.messages,n)!==t.messages};return r.filter(
e).at(-1)}function jg(r){let e=r.filter(({header:t})=>t.class==="Purge");return r.map(t=>{let n=t.entry&&e.find(s=>af(s,t));return n?{...t,entry:null,purge:n.position}:t})}function ys({entry:r},e){return r?.
content.kind==="Add"?r.content.user===e?r.author:null:r?.content.kind==="Loss"?r.content.owner?.is_admitted&&r.content.owner.user===e?r.author:null:r?.author===e&&["Create","Join","Accept"].includes(r.
content.kind)?e:null}function af(r,e){return e.header.class==="Message"&&Kg(r,e)}function Kg(r,e){let{entry:t}=r,{position:n,header:s}=e;if(!t||r.stream!==e.stream||r.index<=e.index)return!1;let{content:o}=t;
switch(o.kind){case"Retract":return o.position===n&&b.author([t.author,o.salt_hash])===s.author;case"Purge":case"Missing":return o.ranges.some(({start:i,end:a})=>i<=n&&n<a);case"Expire":return s.class!==
"Message"?!1:n<o.before&&Math.min(s.time+o.retention_s,2**32-1)<=r.header.time;default:return!1}}function $g(r,e,{head:t,known:n,page:s}){let o=s&&u1(r,e,s),i=t??o;return i?[n&&{start:n.header.position,before:n.peaks,ids:[It(n.header).id],closing:n.closing},o].flatMap(c=>c?[{...c,header:i.header,
peaks:i.peaks}]:[]):[]}function u1(r,e,t){try{let{commits:n,lastRun:s}=new Hn(r).walk(e,t),[o,i]=[s.tree.size,n.at(-1)?.header],a=n.filter(({index:u})=>u>=o).map(({id:u})=>u),c=u=>u.peaks.map(({hash:d})=>d),
[f,l]=[c(s.tree),c(Wg(s.tree,a.slice(0,-1)))];return i?{header:i,peaks:l,start:o,before:f,ids:a,closing:t.span.closing}:null}catch(n){if(n instanceof Le)return null;throw n}}function Wg(r,e){return e.
reduce((t,n)=>t.push(n),r)}function Gg({header:r,peaks:e,start:t,before:n,ids:s,closing:o}){let[i,a]=[Cr.EMPTY.fill(r.position,e),Cr.EMPTY.fill(t,n)];return!a||i?.root()!==r.tree?!1:i.push(It(r).id).descendsFrom(
Wg(a,s),o)}function cf({header:r,start:e,ids:t},{stream:n,position:s,id:o}){return n===r.stream&&(t[Number(s-e)]??o)!==o}function zg(r){let e=Ie(wn,r),t=Mr.verify(e.group,e.records);if(e.kind==="Branches"){let{group:u,records:d,current:h}=t,[p,m]=[e.first,e.second].map(g=>t.followedBy([g])?.last);return x(p&&m,"Signatur\
e"),x(p!==m&&e.first.kind!=="Loss"&&e.second.kind!=="Loss","NoConflict"),{stream:u,position:BigInt(d.length),tenures:[h.number,h.number]}}if(e.kind==="Fork"||e.kind==="OtherPast"){let[u,d]=[vc(t,e.first),
vc(t,e.second)],h=e.kind==="Fork"?d1(u,d):h1(u,d,e.past),[p,m]=[t.tenures[u.value.tenure],t.tenures[d.value.tenure]];return x(h&&p&&p.loss===m?.loss,"NoConflict"),{stream:h.stream,position:Ae(p,h.position),
tenures:[u.value.tenure,d.value.tenure]}}let n=vc(t,e.statement),{tenure:s}=n.value,{stream:o,entry:i}=e.seal,a=i.content;x(a.kind==="Seal","NoConflict");let c=Vt(t.group,o,i);x(i.author===t.tenures[s]?.
key&&Nt(i.author,c,i.signature),"Signature");let f=mr(n).find(u=>u.stream===o&&u.position>a.position);x(f,"NoConflict");let l=Ae(t.tenures[s]??t.current,f.position);return{stream:o,position:l,tenures:[
s,s]}}function d1(r,e){let t=mr(e);return mr(r).find(({stream:n,position:s,id:o})=>t.some(i=>i.stream===n&&i.position===s&&i.id!==o))}function h1(r,e,t){let n=It(t.header),s=e.value.heads.some(o=>Br(o,
n))&&Gg(t);return mr(r).find(o=>s&&cf(t,o))}var p1=4096,ff=class{first;latest;wasSet=!1;lie;constructor(e,t){this.first=e,this.latest=e,this.lie=t}set(e){this.latest=e,this.wasSet=!0}claim(e){e!==void 0&&(x(this.latest===void 0||this.latest===e,
this.lie),this.latest=e,this.wasSet||(this.first=e))}};function Vg({entry:r,settingsRoot:e}){if(!(r?.content.kind!=="Set"||r.content.value.kind!=="History"))return{isFull:r.content.value.value==="Full",
rootAfter:e}}function Xg(r,e){return r&&e?e.isFull===(r===e.rootAfter):void 0}var lf=class{tenure=0;edges=new Map;check(e,{state:{tip:t,settings:n},storedMember:{floor:s,joined:o},page:i}){let[a,c]=[i[0],
i.at(-1)];if(!a||!c)return;this.tenure!==e.current.number&&this.edges.clear(),this.tenure=e.current.number;let[f,l]=[this.edges.get(a.header.previous),this.edges.get(c.id)],u=new ff(f?.retentionS,"Ent\
ry"),d=new ff(f?.isFull,"Membership"),h=f?.root;for(let m of i){if(m.isAmongSkippedSettings)continue;let[g,y]=[m.entry?.content,Vg(m)];if(g?.kind==="Create")for(let k of[u,d])k.set(void 0);d.claim(Xg(
h,y)),y&&d.set(y.isFull),g?.kind==="Set"&&g.value.kind==="RetentionS"&&u.set(g.value.value),g?.kind==="Expire"&&u.claim(g.retention_s),h=m.settingsRoot,h===t.roots.settings&&(u.claim(n.retention_s),d.
claim(n.full_since!==null)),m.index===o&&o>0n&&d.claim(s<o);let w=this.edges.get(m.id);u.claim(w?.retentionS),d.claim(w?.isFull),d.claim(Xg(h,w?.next))}this.edges.size>=p1&&this.edges.clear();let p=Vg(
a);this.edges.set(a.header.previous,{...f,retentionS:u.first,isFull:d.first,next:p}),this.edges.set(c.id,{...l,retentionS:u.latest,isFull:d.latest,root:h})}};var Sd=E.slots,Ed=class{last=null;users=new Set;check({header:e,entry:t,position:n,id:s},o){let{last:i,users:a}=this;if(i&&n<=i.position||((i?.id!==e.previous||e.class==="Seal"||a.size===Sd)&&a.clear(),
this.last={position:n,id:s},!t))return;let[{author:c,content:f},l]=[t,_r(t)],u=sf(t)!==null&&!(f.kind==="Set"&&f.value.kind==="Key");x(!(u&&a.has(c)&&c!==o),"Entry"),f.kind==="SetRole"&&f.role==="Memb\
er"?a.add(f.user):f.kind==="SetRole"||f.kind==="PassOwnership"?a.delete(f.user):f.kind==="Loss"?a.clear():l&&a.add(l)}},Hr=class{entries=new so;rights=new Map;deposed=new Map;settings=new lf;check(e,t){
for(let n of t){this.checkOnce(e,n),this.checkRight(e,n);let s=this.deposed.get(n.stream)??new Ed;this.deposed.set(n.stream,s),s.check(n,e.tenures[n.header.tenure]?.key)}}checkPage(e,t){this.check(e,t.
page),this.settings.check(e,t)}leave(e){this.rights.delete(e),this.deposed.delete(e)}checkOnce(e,{header:t,entry:n,position:s}){if(t.tenure!==e.current.number||n&&Jo(n.content))return;let o=`${t.tenure}\
 ${t.entry} ${t.author}`;x((this.entries.get(o)??s)===s,"Entry"),this.entries.set(o,s),this.entries.trim(Sd)}checkRight(e,{header:t,entry:n,stream:s,id:o}){t.position===0n&&!this.rights.has(s)&&this.rights.
set(s,{last:t.previous,roles:new Map,retentionS:null,rules:Hl});let i=this.rights.get(s);if(i?.last===t.previous){if(n){let[a]=e.records,c=s===e.group&&a?.kind==="Genesis"?a.charter.value.owner:void 0,
f=n.author===e.tenures[t.tenure]?.key;x(m1(i,n,c)||f&&g1(i,n),"Entry"),y1(i,n)}i.last=o,i.roles.size>Sd&&this.rights.delete(s)}}};function m1({roles:r,retentionS:e,rules:t},{author:n,content:s},o=n){return s.
kind==="Create"?n===o:s.kind==="Expire"?s.retention_s===e:l0(t,s,r.get(n)??"Member")?!1:Cc(s)?r.get(n)==="Owner":!w1(s)||r.has(n)}function g1({roles:r,rules:e},{content:t}){if(t.kind!=="PassOwnership")
return!1;let n=e.heir?e.heir===t.user:r.size===0||r.has(t.user);return![...r.values()].includes("Owner")&&n}function w1(r){return r.kind==="Set"?r.value.kind!=="Key":["Add","Offer","Kick","Ban","Unban",
"Invite","Revoke","Purge","PauseInvite","RateInvite"].includes(r.kind)}function y1(r,e){let[{roles:t},{author:n,content:s},o]=[r,e,_r(e)];if(r.rules=_c(r.rules,e),o&&t.delete(o),s.kind==="Create"&&t.set(
n,"Owner"),s.kind==="SetRole"&&s.role==="Member"?t.delete(s.user):s.kind==="SetRole"&&t.set(s.user,s.role),s.kind==="PassOwnership"&&t.has(n)&&t.set(n,"Moderator"),s.kind==="PassOwnership"&&t.set(s.user,
"Owner"),s.kind==="Loss"&&s.owner){for(let i of t.keys())t.set(i,"Moderator");t.set(s.owner.user,"Owner")}s.kind==="Set"&&s.value.kind==="RetentionS"&&(r.retentionS=s.value.value)}var x1=4096,uf=class{receipts=new lc;disputed=new Map;hindsight=new Hr;proof=null;heads=new so;record(e,t,n=[]){let{tenure:s}=t.value;for(let o of mr(t))this.note(e,o,s,t);for(let o of n)this.note(e,of(
o),s,null);this.heads.trim(x1)}receive(e){let{tenure:t}=e.value;for(let n of ei(e.value))this.receipts.receive(n,{...It(n),tenure:t,isOwn:!0,statement:e})}beyondSeal({group:e,records:t},n,{stream:s,position:o,
entry:i}){let a=n.statement??this.heads.get(`${s} ${n.position}`)?.statement;return!a||!i||n.stream!==s||n.position<=o?null:se(wn,{kind:"BeyondSeal",group:e,records:t,statement:a,seal:{stream:s,entry:i}})}keepProof(e,t,n){
if(n.kind!=="Snapshot")return;let[{group:s,records:o},i]=[e,n.statement],a=i.value.heads.flatMap(({stream:c},f)=>{let[l,u]=[n.streams[f],[t.get(c)??[],this.receipts.of(c)].flat()];return(l?$g(e,c,l):[]).
flatMap(d=>u.flatMap(h=>h.statement&&cf(d,h)?[{first:h.statement,past:d}]:[]))});for(let{first:c,past:f}of a.sort((l,u)=>u.first.value.tenure-l.first.value.tenure)){let l=se(wn,{kind:"OtherPast",group:s,
records:o,first:c,second:i,past:f});try{this.proof={evidence:l,tenures:zg(l).tenures};return}catch(u){if(!(u instanceof Le))throw u}}}clear(){this.hindsight=new Hr;for(let e of[this.heads,this.disputed,
this.receipts])e.clear()}forget(e,t){this.hindsight=new Hr,this.receipts.remove(e,n=>n.tenure===t);for(let[n,{signer:s}]of this.heads)n.startsWith(e)&&s===t&&this.heads.delete(n)}note({group:e,records:t},n,s,o){
let{stream:i,position:a,id:c}=n;if(this.disputed.has(i))return;let f=`${i} ${a}`,l=this.heads.get(f),u=l?.statement,d=p=>new De(p&&o?se(wn,{kind:"Fork",group:e,records:t,first:p,second:o}):null);if(l&&
l.id!==c)throw d(u);let h=this.receipts.of(i).find(p=>p.position===a&&p.id!==c);if(h)throw d(h.statement);u||this.heads.set(f,{id:c,signer:s,statement:o})}};var b1=["NotAllowed","Guarded","NoAccess","NotMember","Unknown"],df=class{record;sight;reviewed=null;constructor(e,t){this.record=e,this.sight=t}ofLanding({position:e,time:t,stream:n,record:s}){let{chain:o,
losses:i}=this.sight;if(!o||o.continues(s))return"Kept";let a=i.numbering(n),c=a.base===Ae(o.current,0n)?a.has(e):null,f=o.tenures.slice(o.tenures.findIndex(l=>l.record===s)+1);return Jm(o.has(s),c,f.
some(({copied:l})=>l!==null&&l<=t))}of({landings:e}){let t=e.map(n=>this.ofLanding(n));return Zm.findLast(n=>t.includes(n))}mayBeLost(e){let t=this.of(e);return e.status.kind!=="Discarded"&&(t==="Lost"||
t==="Doubtful")}isJudged({judged:e}){return e!==null&&this.sight.chain?.continues(e)===!0}isDue(e){return vt(e)||!this.mayBeLost(e)?!1:e.status.kind==="Sent"||e.kind==="Removal"&&!this.isJudged(e)}listed(e){
let[{addressed:t},n]=[e,e.landings.at(-1)],s=e.isTold&&(e.isMoot||e.kind==="Removal"||this.isJudged(e)),o=e.isPlain||e.kind==="Message"&&this.sight.user.asksBeforeRepeating;if(!t||!n||!o||s||!this.mayBeLost(
e))return null;let{content:i}=t.entry;return i.kind==="PassOwnership"&&i.record&&i.user===this.sight.chain?.owner?null:{position:n.position,time:n.time,addressed:t,isCertain:this.of(e)==="Lost"}}lost(){
let e=({kind:n})=>+(n!=="Removal");return this.record.all().sort((n,s)=>e(n)-e(s)).flatMap(n=>this.listed(n)??[])}thwarted(){let e=new Map;for(let t of this.record.all().filter(({kind:n,isMoot:s})=>n===
"Removal"&&!s)){let[n,s]=[t.status.kind==="Refused"?t.status.refusal:t.status.kind,ft(t)?.kind];(n==="NoSuchTarget"?s==="Kick":s&&b1.includes(n))&&this.mayBeLost(t)&&!e.get(t.stream)?.push(t)&&e.set(t.
stream,[t])}return e}at(e,t){return this.record.all().findLast(({landings:n})=>n.some(s=>s.stream===e&&s.position===t))}moved(e,t,n){if(!n.has(t))return this.at(e,t)?.landings.find(s=>n.has(s.position))?.
position}messagesIn(e,t,n){let o=this.record.all().flatMap(({kind:i,landings:a})=>i==="Message"?a:[]).filter(i=>i.stream===e&&t<=i.position&&i.position<n);return[...new Map(o.map(i=>[i.position,i])).values()]}settle(){
this.record.changeAll(t=>{let n=t.landings.findLast(s=>this.ofLanding(s)==="Kept");return n!==void 0&&!(t.status.kind==="Sent"&&t.status.position===n.position)&&Ic(t,n)});let e=this.lostCircles();this.
record.changeAll(t=>{let n=e.get(t.stream);return!t.isPlain&&vt(t)&&!!n&&{...gr(t),stream:n,since:0n}})}lostCircles(){let e=new Map;for(let t of this.record.all().filter(n=>!n.isPlain&&rn(n))){let n=t.
status.kind==="Sent"?t.stream:null;if(n||vt(t))for(let{stream:s}of t.landings)s!==n&&e.set(s,n)}return e}};var Yg=2;function oo(r){return r==="DeadlinePassed"||r==="DeadlineTooFar"}var hf=class r{user;directory;router;sealer;ledger=new uf;losses=new uc;record=new no;fates=new df(this.record,this);time=new Xc;receipted=()=>{};constructor(e,t,n){
this.user=e,this.directory=t,this.router=n}get chain(){return this.directory.chain}get breaks(){return this.directory.breaks}blank(){return new r(this.user,this.directory,this.router)}get userKey(){return this.
user.key.public}get timeLimitMs(){return this.user.timeLimitMs}get restsOnVouches(){return this.router.corroboration.hasTakenVouch&&!this.router.isRelayed}deadline(){return this.time.guess()+Js}isStale({
entry:e}){return e.deadline<this.time.guess()+Js/2}async ask(e,t,n){let s=typeof e=="function"?e:()=>e,{kind:o}=s(),i=["Open","Heads","Homes","HandOff"].includes(o)?"live":"history";for(let a=0;;){let c=await this.
exchange(i,n,d=>{let{ask:h,request:p}=this.sign(s(),d,this.deadline());return{request:p,async verify(m,g){if(g.kind!=="Verdicts"||g.value.value.verdicts[0]?.kind!=="Refused"){let k=await t(m,h,g);return{
statement:k.statement,value:k}}let{statement:y,verdict:w}=kc(m,h,g);if(x(w.kind==="Refused","Shape"),w.value==="WrongHome")throw new Y(w.value);return{statement:y,refusal:Sr(w.value)}}}}),{answer:f,chain:l}=c.
value,u=l.current.record===this.directory.chain?.current.record;if(u&&"value"in f)return{...c,value:{...c.value,answer:f.value}};if(c.hangUp(),u&&"refusal"in f&&(!oo(f.refusal)||++a>Yg))throw new Y(f.
refusal)}}async submit(e,t,n=!1){return(await this.verdictsOn(e,t,n)).results}signEntry(e,t,n,s){let[{key:o},{group:i},a]=[this.user,this.directory,this.deadline()],c={...Eo,turn:n,signer:o.signerOf(t,
e===i)};return mc(o,i,e,t,a,c,s??Qs(Bt(16),t,a))}async turnFor(e,t){let{statement:n}=await this.verdictsOn([this.signEntry(e,t,Zo)],{signal:F()},!1),[s]=n.value.verdicts;return ia(s)??(s?.kind==="Refu\
sed"?Sr(s.value):Zo)}seal(e){let t=this.directory.chain?.current.key;return!t||e.entries.length<2?rf(e):(this.sealer?.to!==t&&(this.sealer=new tf(t)),this.sealer.seal(e))}async verdictsOn(e,t,n){let{value:s,
hangUp:o}=await this.exchange("live",t,f=>{let l=this.homeToBring(e,f),u={...this.address(f),nonce:Bt(16),entries:e,home:l,sealed:null},d=h=>n&&h.kind==="Verdicts"&&h.value.value.verdicts.length===1;return{
request:{kind:"Submit",value:n&&this.directory.isRelay(f)?this.seal(u):u},verify:(h,p)=>Km(h,d(p)?rf(u):u,p)}});o();let{answer:i,chain:a,breaks:c}=s;c===this.breaks&&this.ledger.receive(i.statement);for(let[
f,l]of i.statement.value.verdicts.entries()){let u=e[f];if(u?.entry.author!==this.userKey)continue;l.kind==="Refused"&&m0(this.record,u,Sr(l.value));let d=l.kind==="Committed"&&a.tenures[l.value.tenure];
if(!d)continue;let h={position:Ae(d,l.value.position),time:l.value.time,stream:u.stream};for(let{record:p}of new Set([d,a.tenures[i.statement.value.tenure]??d]))ii(this.record,u,{...h,record:p});this.
receipted(u.stream)}return this.record.trim(),i}async presentKey(e){for(let t=0;;t++){let{value:n,hangUp:s}=await this.exchange("live",e,a=>{let{ask:c,request:f}=this.sign({kind:"Heads"},a,this.deadline(),
this.user.key.certificate),l=u=>u.kind==="Verdicts"&&u.value.value.verdicts.length>0;return{request:f,verify:(u,d)=>(l(d)?kc:Zs)(u,c,d)}});s();let[o]=n.answer.statement.value.verdicts,i=o?.kind==="Ref\
used"?Sr(o.value):null;if(!i||i==="WrongHome"||i==="WrongKey")return{later:jl(o,"WrongKey"),mayRead:!i};if(!oo(i)||t===Yg)throw new Y(i)}}askTime(e,t){return this.attempt(this.timeQuestion(e),e,t)}async learnTime(e){
(await this.exchange("live",{signal:e},t=>this.timeQuestion(t))).hangUp()}timeQuestion(e){let{ask:t,request:n}=this.sign({kind:"Open",joins:[],wants:[],tail:null,home:null},e,0);return{request:n,verify:(s,o)=>kc(
s,t,o)}}sign(e,t,n,s=this.user.key.credential){let{key:o}=this.user,i=e.kind==="Open"?{...e,home:this.homeToBring(e.joins,t)}:e,a=Bt(16),c=b.nonce(a).slice(0,32),f={...this.address(t),nonce:c,user:o.public,
via:t,expires:n,operation:i,certificate:s};return{ask:f,request:{kind:"Ask",ask:o.signed(b.ask,f),secret:a}}}homeToBring(e,t){let{homeHint:n}=this.user;return!t&&e.some(({entry:s})=>Bm(s.content)===n?.
server)?n:null}address(e){let{group:t,tenure:n,chain:s}=this.directory;return{group:t,tenure:n,record:e?null:s?.tenures[n]?.record??null}}async exchange(e,t,n){let s=await this.router.exchange(e,t,(c,f)=>this.
attempt(n(c),c,f));this.directory.isKnownAtHome||=s.isViaHome;let{answer:o,chain:i,breaks:a}=s.value;try{a===this.breaks&&this.ledger.record(i,o.statement)}catch(c){throw s.hangUp(),c}return this.time.
set(o.statement.value.time),s}attempt({request:e,verify:t},n,s){let{directory:o}=this,{tenure:i,chain:a,breaks:c}=o,f=async h=>{let p=ac(h);p.kind==="Chain"&&o.learn(p.value,a?.current.server);let m=p.
kind==="Verdicts"?p.value:"statement"in p?p.statement:null;if(o.tenure>i&&(m?.value.tenure??i)<o.tenure||c!==o.breaks)return null;let g=o.usable;if(p.kind==="Chain"&&g&&g.current.record!==a?.current.record)
return null;if(!g||p.kind==="Chain")throw new Rr;return{answer:await t(g,p),chain:g,breaks:c}};if(!n)return{request:e.kind==="Ask"?{kind:"Ask",value:e.ask}:e,accept:f};let l=a&&!o.isKnownAtHome&&a.records.
length<=E.handedRecords,u=Math.min(Math.max(s,0),2**32-1),d=l?o.known:null;return{request:{kind:"ViaHome",lookup:o.lookup(n),request:e,time_left_ms:u,chain:d},accept:f}}};var v1={Declined:"the target server declined the group",Stalled:"the target server could not be reached, or stalled",CopyFailed:"the target server's copy did not verify",Incompatible:"the target serve\
r speaks another wire version than the group's authority",NoRoom:"the target server has no room for the group",Clocks:"the servers' clocks rule it out"},xs=class extends Error{outcome;name="HandoffFai\
led";constructor(e){super(`the handoff was abandoned: ${v1[e.kind]}; check with the target's operator and order it again`),this.outcome=e}},Ad=class extends Error{name="HandoffUnknown";constructor(e){
super("the handoff may or may not go on; order it again, or see who governs",{cause:e})}};async function mf(r,e,t){let{chain:n,homes:s}=await gi(r,e,()=>Zt(r)),o=n.current.server===e.server&&t!=="NewT\
enure",i=n.current;if(o)await Od(r,n,e);else{let a=pg(r.user,s),c=t==="MoveDespiteLoss"?a:await mg(r,a,n.current.number);i=await new pf(r,await _n(r,n),e).carryOut(c)}r.directory.expect(0,[e]);try{return await wg(
r,i.number,e),i}catch(a){throw o||a instanceof De?a:new Zn(a)}finally{await k1(r,s)}}async function Od(r,e,t){await new pf(r,e,t,be).ask(null,F())}var pf=class{parts;chain;target;tenure;order;constructor(e,t,n,s=n.
server){this.parts=e,this.chain=t,this.target=n,this.tenure=t.tenures.length,this.order=Jt(e.user,t).signed(b.order,{...ms(t),tenure:this.tenure,server:s})}async carryOut(e){let t=await this.attempt(e).
catch(s=>s),n=this.parts.directory.chain?.tenures[this.tenure];if(n?.server!==this.target.server)throw t??new Y("StaleChain");if(n.copied!==null)throw new Y("StaleChain");return n}async ask(e,t){let[{
directory:n,requester:s},{order:o,target:i}]=[this.parts,this],a=()=>{if(n.tenure>=this.tenure)throw new Y("StaleChain");return{kind:"HandOff",order:o,target:i,attempt:e}},{value:c,hangUp:f}=await s.ask(
a,B0,{signal:t,kind:"Direct"});f();let{verdict:l}=c.answer;if(l.kind==="Handoff")throw new xs(l.value);return l.value}async attempt(e){let{parts:t,chain:n,target:s,tenure:o}=this,i=await this.ask(null,
F());if(s.server===n.current.server)return this.outcomeOf(i,F());let a=await this.mandate(i,e);a||t.directory.expect(0,[s]);try{return await ct(f=>[this.outcomeOf(i,f),pd(t,o,s,f)],1/0,F())}catch(c){if(t.
directory.tenure>=o||!Zg(c))throw c;if(!a)await this.mandate(i,null);else if(c instanceof xs&&c.outcome.kind==="Declined"){if(Qe(a,"Full"))throw new xs({kind:"NoRoom"});if(!(a instanceof Ne))throw new xs(
{kind:"Stalled"})}throw c}}mandate(e,t){let{parts:n,chain:s,target:o}=this,i={server:o.server,group:s.group,records:s.records,attempt:e,terms:t},a=Jt(n.user,s).signed(b.mandate,i);return lt(Dt(n,o),{kind:"\
Mandate",value:a},"Done",n.user.timeLimitMs).then(()=>null,c=>c)}async outcomeOf(e,t){for(;;)try{await this.ask(e,t).catch(n=>{if(n instanceof re)return this.ask(null,t);throw n})}catch(n){throw Zg(n)||
n instanceof De?n:new Ad(n)}}};function Zg(r){return r instanceof xs||r instanceof Y&&!oo(r.refusal)}async function k1(r,e){let[{user:t,directory:n},s]=[r,await lr(r)];if(s.owner!==t.key.public)return;
let o=[...n.sourceLinks(),...e.map(c=>Dt(r,c)),...t.home?[t.home]:[]],i=new Map(o.map(c=>[c.server,c]));i.delete(s.current.server);let a=[...i].map(([c,f])=>{let l=Jt(t,s).signed(b.endorsement,{server:c,
group:s.group,chain:n.known});return zt(({signal:u})=>f.call({kind:"Endorse",value:l},{signal:u}),Jc,F())});await Promise.all(a)}async function gf(r,e,t=S1(r,e)){e&&r.directory.expect(0,[e]);try{return await(e?gi(r,e,()=>xi(r)):xi(r))}catch{let n=e?Dt(r,e):Kc(r);return yi(r,n,await In(r,n).catch(()=>lr(r)),t)}}function S1({directory:r},e){
let t=r.hints.find(n=>n.server===r.chain?.provisions.standby);return e?{kind:"Named"}:{kind:"Newest",value:t??null}}async function yi(r,e,t,n,s=t){let{user:o,directory:i}=r,a=Jt(o,t).signed(b.lossOrder,
E1(t,e.server,s)),[c,f]=[{skipped:0,records:t.records,card:null},$c(o,b.lossOrder(a.value))],l={kind:"Reopen",chain:c,order:a,cosignature:f,choice:n},u={kind:"Chain",group:t.group,known:t.records.length,
last:null};await lt(e,u,"Chain",o.timeLimitMs).catch(()=>{});let{value:d}=await lt(e,l,"Chain",o.timeLimitMs).catch(m=>{throw Qe(m,"Stopped")?new Ut:m}),h=t.rival(d)?.chain;if(h&&t.contest(h)!=="Wins"&&
!a.value.overrules)return yi(r,e,t,n,h);let p=i.learn(d,e.server);if(p.last===t.last)throw new Ne({kind:"NotAllowed"});return p.current.copied!==null&&!t.has(p.current.record)?xi(r):yi(r,e,p,n)}function E1(r,e,t){
let[n,s]=[r.partsFrom(t),Wo(r,e)];if(n===null)return s;let o=se(T(yt),r.records.slice(n));return{...s,after:t.lastStrong,overrules:{shared:n,records:o,owner:r.owner,...r.provisions}}}async function xi(r){
return await r.requester.learnTime(F()),(await lr(r)).current}async function Jg(r,e){let t=ps(r.user,(await Zt(r)).chain);if(t.provisions.has_standing_order===e)return;if((await gs(r,await _n(r,t),{kind:"\
StandingOrder",value:e})).provisions.has_standing_order!==e)throw new Y("StaleChain")}var A1=3,wf=class{parts;chains;servers=new Map;reached=[];constructor(e){this.parts=e,this.chains=e.directory.chain?[e.directory.chain]:[]}async ask(e){let{group:t}=this.parts.directory,n=await lt(e,{
kind:"Compare",group:t,chain:null},"Branches",Xo),s=Mr.verify(t,n.chain.records);for(let o of[s,...n.rivals.map(({records:i})=>Mr.verify(t,i))])this.chains=this.chains.filter(i=>!["Longer","Wins"].includes(
i.contest(o))),this.chains.every(i=>i.contest(o)==="Undecided")&&this.chains.push(o);for(let o of[n.chain,...n.rivals]){let i=o.card&&Ya(o.card)?.value;i&&(i.hint.server===e.server||!this.servers.has(
i.hint.server))&&this.servers.set(i.hint.server,{...i.hint,web:i.web})}return this.reached.push(e),s}async askAll(){let{user:e,directory:t}=this.parts,n=new Set(this.reached.map(s=>s.server));for(let s=0;s<
A1;s++){let o=[...this.servers.values()].map(c=>Dt(this.parts,c)),a=[...t.sourceLinks(),...e.home?[e.home]:[],...o].filter(({server:c})=>!n.has(c)&&n.add(c));await Promise.allSettled(a.map(c=>this.ask(
c)))}}};async function Qg(r){let e=new wf(r);return await e.askAll(),e.chains.map((t,n,s)=>({chain:t,server:e.servers.get(t.current.server)??null,isStopped:s.some(o=>Tu(t,o))}))}async function ew(r,e){
r.directory.expect(0,[e]);let[t,n]=[new wf(r),Dt(r,e)],s=await t.ask(n);await t.askAll();let o=t.chains.filter(a=>s.contest(a)==="Undecided"),i=t.chains.find(a=>!o.includes(a))??s;return o.some(a=>sm(
i,a))?await O1(r,n,i,o):ti(r,{skipped:0,records:i.records,card:null},!1),await li(r,t.reached),xi(r)}async function O1(r,e,t,n){let[{user:s},{group:o}]=[r,ms(t)],i={...Wo(t,e.server),settles:am(t,n)},
{owner:a,owner_key:c}=Ru(i,t),f=n.find(y=>y.owner===a&&y.provisions.owner_key===c)??t,[l,u]=[Jt(s,f).signed(b.lossOrder,i),$c(s,b.lossOrder(i))],d={skipped:0,records:t.records,card:null},h={kind:"Kept",
rival_loss:Math.max(0,...n.map(y=>y.current.loss))},p={kind:"Reopen",chain:d,order:l,cosignature:u,choice:h},{value:m}=await lt(e,p,"Chain",s.timeLimitMs),g=Mr.verify(o,m.records);if(g.last===t.last)throw new Ne(
{kind:"NotAllowed"});if(!Xr(g.records).includes(b.lossOrder(i)))throw new Y("StaleChain");ti(r,m,!0)}var M1=1e3;async function rw(r,e){let[{user:t,directory:n},{chain:s,homes:o},i]=[r,await Zt(r),e?.server??null],a=!e||`${o[0]?.addresses}`==`${e.addresses}`;if(ps(t,s).provisions.standby===i&&a){e&&n.
expect(0,[e]);return}let c=await _n(r,s),f=await gs(r,c,{kind:"Standby",value:i},e);if(f.last===c.last&&(n.card&&await Od(r,c,n.card.value.hint),e))throw new Ne({kind:"NotAllowed"});if(f.provisions.standby!==
i)throw new Y("StaleChain");e&&n.expect(0,[e])}async function nw(r,e){let{user:t}=r,{group:n,records:s,provisions:o}=ps(t,await lr(r));if(!o.standby)return null;let i=e?.server===o.standby?e:await ow(
r,o.standby),a={skipped:0,records:s,card:null},c=t.key.first.signed(b.endorsement,{server:i.server,group:n,chain:a}),f={kind:"Lag",word:c,cosignature:N0(t,b.endorsement(c.value))};return{server:i,lagS:(await lt(
Dt(r,i),f,"Lag",t.timeLimitMs)).value}}async function sw(r,e){let{user:t,directory:n}=r,s=e??await ow(r,tw(await lr(r)));n.expect(0,[s]);let[o,i]=[Dt(r,s),n.chain],a=i?.owner===t.key.public&&tw(i)===s.
server,c=ps(t,a?i:await In(r,o));if(c.provisions.standby===s.server)return yi(r,o,c,{kind:"Rescue"});if(c.current.server===s.server)return gf(r,s,{kind:"Rescue"});throw new Y("NoSuchTarget")}function tw({
provisions:r,current:e,records:t}){let s=t.flatMap(o=>o.kind==="Amendment"?[o.amendment.value.change]:[]).some(({kind:o,value:i})=>o==="Standby"&&i===e.server);return r.standby??(e.copied!==null&&s?e.
server:null)}async function ow(r,e){if(!e)throw new Y("NoSuchTarget");let t=l=>l.server===e,n=async()=>(await Zt(r)).homes.find(t)??Promise.reject(new Y("StaleChain")),{directory:s}=r,[o,...i]=s.savedHints.
filter(t);if(!o)return n();let a={kind:"Chain",group:s.group,...s.held},f=await ct(l=>{let u=async h=>await Dt(r,h).call(a,{signal:l})&&h,d=h=>Tt(M1,l).then(async()=>u(h??await n()));return[Promise.any(
[u(o),...[...i,null].map(d)]).catch(()=>null)]},Xo,F())??o;return s.expect(0,[f]),f}var yf=class extends zc{handOff(e){return mf(this.parts,e,"NewTenure")}moveTo(e){return mf(this.parts,e,"Move")}moveDespiteLoss(e){return mf(this.parts,e,"MoveDespiteLoss")}finishHandoff(e){return hd(
this.parts,e)}async passOwnership(e,t){let n=async()=>{let o=e===this.id?await _n(this.parts,(await Zt(this.parts)).chain):null,i=o&&Jt(this.parts.user,o).signed(b.ownerChange,{...ms(o),owner:t});return{
kind:"PassOwnership",user:t,record:i}},s=await this.writer.writeOnceKnown(e,n());return e===this.id&&await Zt(this.parts).catch(()=>null)&&await li(this.parts),s}protectOwnership(){return ui(this.parts)}setStandby(e){
return rw(this.parts,e)}standby(e){return nw(this.parts,e)}rescue(e){return sw(this.parts,e)}reopen(e){return gf(this.parts,e)}branches(){return Qg(this.parts)}settle(e){return ew(this.parts,e)}setStandingOrder(e){
return Jg(this.parts,e)}};var xf="ff".repeat(32);function bi(r){return BigInt(`0x${r}`)}function iw(r){return r===xf?null:(bi(r)+1n).toString(16).padStart(64,"0")}function bs(r,e,t,n,s=o=>o){let i=(Array.isArray(n)?n.map(d=>({
first:d,last:d})):[n]).map(({first:d,last:h})=>[bi(d),bi(h)]),a=(d,h,p)=>d.filter(([m,g])=>h<=g&&p>=m),c=b.mapLeaf(r),f=[],l=0;function u(d,h,p){let m=e[l++];if(!m)return null;let g=a(p,d,h);switch(m.
kind){case"Empty":return be;case"Pruned":return g.length>0?null:m.value;case"Leaf":{let y=bi(b.mapPath(m.key));return y<d||y>h?null:(a(g,y,y).length>0&&f.push([m.key,m.value]),c([m.key,s(m.value)]))}case"\
Branch":{if(d===h)return null;let y=(d+h)/2n,w=u(d,y,g),k=w&&u(y+1n,h,g);return w&&k&&b.mapBranch([w,k])}}}return u(0n,bi(xf),i)===t&&l===e.length?f:null}function aw(r,e,t,n){let{operation:s}=e;x(n.kind==="Listing"&&s.kind==="List","Shape");let o=tn(r,b.ask(e),n.statement),{heads:i}=o.value,{header:a,roots:c,through:f,rows:l}=n,u=It(a);x(i.length===1&&
Br(u,i[0])&&u.stream===s.stream,"Head"),x(b.state(c)===a.state,"Link.Roots"),x(l.kind===t,"Shape");let d={first:s.from,last:f},h=l.kind==="Roster"?R1(bs(kr,l.value,c.roster,d,ns)):l.kind==="Bans"?bs(_,
l.value,c.bans,d):bs(Vi,l.value,c.invites,d);return x(h,"Rows"),x(h.length>0||f===xf,"Range"),{statement:o,head:u,rows:h,next:iw(f)}}function R1(r){return r?.every(([,e])=>On(e.naming))?r:null}function cw(r,e,t){let[{operation:n},{statement:s,verdict:o}]=[e,Mn(r,e,t)];x(n.kind==="Offers"&&o?.kind==="Offers","Shape");let i=o.value,a=({circle:c,name:f},l)=>c>(i[l-1]?.circle??n.after)&&et(f,E.
streamNameBytes);return x(i.every(a),"Shape"),{statement:s,offers:i,next:i[E.offers-1]?.circle??null}}function fw(r,e,t){x(t.kind==="Verdicts","Shape");let n=tn(r,b.ask(e),t.value),{heads:s,verdicts:o}=n.value,[{operation:i},[a]]=[e,o];x(s.length===0&&o.length===1,"Shape"),x(i.kind==="Seal"&&a?.kind===
"Seal","Shape");let[{stream:c,tenure:f},l]=[i,a.value];return l?(x(l.content.kind==="Seal"&&l.author===r.tenures[f]?.key,"Seal"),x(Nt(l.author,Vt(r.group,c,l),l.signature),"Seal"),{statement:n,seal:{stream:c,
position:l.content.position,entry:l}}):{statement:n,seal:null}}function Md(r,e){let{members:t}=r.roots,n=r.tree.size-Ys(r.messages)-t;return{head:Qo(r),settings:e,members:t,edits:n<0n?0n:n,tip:r}}function bf(r){return r.kind==="Read"?r.value:r.kind==="Members"?r.
want:null}async function vi(r,e,t,n,s){let{operation:o}=e,i=bf(o);x(n.kind==="Snapshot"&&(o.kind==="Open"||i),"Shape");let a=tn(r,b.ask(e),n.statement),{heads:c}=a.value,f=a.value.verdicts.at(-1),l=f?.
kind==="Pages"?f.value:null,u=a.value.verdicts.slice(0,l?-1:void 0),d=u.at(-1),h=new Map(d?.kind==="Returns"?d.value:[]);d?.kind==="Returns"&&u.pop();let p=o.kind==="Open",m=new Map((p?o.wants:i?[i]:[]).
map(L=>[L.stream,L]));x(u.length===(p?o.joins.length:0),"Shape");let g=u.map(L=>(x(L.kind==="Joined"||L.kind==="Refused","Shape"),L.kind==="Refused"?Sr(L.value):null));x(new Set(c.map(L=>L.stream)).size===
c.length&&n.streams.length===c.length,"Shape"),p?x((c[0]?.stream??r.group)===r.group,"Shape"):x(c.length===1&&c[0]?.stream===i?.stream,"Shape");let y=new Hn(r),w=0,k=n.streams.map((L,J)=>{let j=c[J],q=j&&
m.get(j.stream),Q=q!==void 0&&O0(q.window),{tip:K,commits:$}=_1(r,y,L,j,Q);x(hc(L.settings)===K.roots.settings&&On(...L.settings.namings),"Settings");let W=new An(L.settings.losses,Ae(r.current,0n));x(
W.fits(K.tree.size),"Settings");let O=C1(e.user,K,L),H=o.kind==="Members"?o.users.map(_e=>b.mapPath(_e)):null,D=H?bs(kr,L.membership,K.roots.roster,H,ns):[];x(D?.every(([,_e])=>On(_e.naming)),"Rows");
let Z=h.get(K.stream);x(Z===void 0||O.floor<=Z&&Z<O.joined,"Membership");let ie=p&&(K.stream===r.group||(q?.known??null)!==null)?N1(r,y,K,L):null;H1(K,O,L,t.get(K.stream));let ne=$??(L.page?y.span(K,L.
page.span,L.page.skips,Q):[]),ve=[...ne],He=L.page?y.justify(K,L.settings,L.page,ne):[];new Hr().checkPage(r,{state:{tip:K,settings:L.settings},storedMember:O,page:ne});for(let _e of ne)B1(r,_e,e.user,
O,L.settings),x(_e.position===W.position(_e.index),"Seal");return(L.page||w<E.pagesWeight)&&P1(ne,q?.window??Et(0),O.floor,K.tree.size),y.warrant(K.stream,O,[...ne,...He],L.warrants),L.page&&(w+=I1(L.
page)),{tip:K,settings:L.settings,member:O,rows:D??[],numbering:W,seal:ie,page:ne,sent:ve}});x(T1(k.map(({sent:L})=>L))===l,"Pages");let v=k[0]?.page.at(-1);v&&s?.(v.position+1n);let A=await y.finish(),
R=k.map(({tip:L,settings:J,member:j,rows:q,numbering:Q,seal:K,page:$})=>({state:Md(L,J),member:Xs(j,Q),storedMember:j,rows:q.map(([W,O])=>[W,Xs(O,Q)]),numbering:Q,firstJoined:Q.position(h.get(L.stream)??
j.joined),seal:K&&A(K),page:$.map(W=>A(L1(W,Q)))})),U=R.length===Kn;return{statement:a,refusals:g,streams:R,mayOmitCircles:U,disputed:[]}}function lw(r,e){let t=r.streams.filter(e).map(({state:n})=>n.
head.stream);return{...r,streams:r.streams.filter(n=>!e(n)),disputed:t}}function T1(r){let e=r.map(t=>{let n=t.flatMap(({purge:o},i)=>o===null?[]:[[BigInt(i),fe(o)]]),s=t.flatMap(({index:o},i)=>{let a=t[i+
1]?.index??o;return a>o+1n?[[o+1n,a]]:[]});return t[0]?{start:t[0].index,count:BigInt(t.length),withheld:n,skipped:s}:null});return e.some(Boolean)?b.pages(e):null}function L1(r,e){return r.purge===null?
r:{...r,purge:e.position(fe(r.purge))}}function I1({span:r,skips:e,purges:t}){return[r,...t].reduce((n,{slots:s})=>n+s.length+1536,e.length)}function _1(r,e,t,n,s){let o=a=>{x(a&&Br(It(a),n),"Head"),x(
is(a)===r.current.number,"Tenure")};if(t.head){let{header:a,peaks:c,roots:f}=t.head;return o(a),{tip:$u(r.group,a,Cr.EMPTY.fill(a.position,c),f)}}x(n&&t.page?.span.closing.length===0,"Head");let i=e.walk(
n.stream,t.page,s);return o(i.commits.at(-1)?.header),i}function C1(r,{roots:e,tree:t},{settings:n,membership:s}){let o=b.mapPath(r),i=bs(kr,s,e.roster,{first:o,last:o},ns)?.[0]?.[1];x(i&&On(i.naming)&&
i.floor<=i.joined&&i.joined<t.size,"Membership");let a=n.full_since;return x(a===null||a>i.joined||i.floor===a,"Membership"),i}function B1(r,e,t,n,{seal:s}){let[{index:o,header:i},a,c]=[e,e.entry?.content,
r.current.number];if(o===n.joined)x(i.time===n.joined_at&&ys(e,t),"Membership");else if(o===n.floor){let d=a?.kind==="Set"&&a.value.kind==="History"&&a.value.value;x((a?.kind==="Create"?a.history:d)===
"Full","Membership")}let f=e.position>=Ae(r.current,0n),[l,u]=s===null?[f,f]:[o>s,o>=s];x(l===i.tenure>=c&&u===is(i)>=c,"Seal")}function N1(r,e,t,{seal:n,settings:s}){let o=r.current.number;if(!n)return x(
s.seal===null&&(t.stream!==r.group||o===0||r.current.copied!==null),"Seal"),null;let i=e.single(t,n),{header:a}=i;return x(a.class==="Seal"&&is(a)===o&&a.position===s.seal,"Seal"),i}function H1(r,e,{known:t},n){
if(!n||(x(n.position<r.tree.size,"Rollback"),n.position<e.floor||Br(Qo(r),n)))return;x(t&&n.position<r.tree.size-1n&&Br(It(t.header),n),"Fork");let s=Cr.EMPTY.fill(n.position,t.peaks);x(s?.root()===t.
header.tree&&r.tree.descendsFrom(s.push(n.id),t.closing),"Fork")}function P1(r,e,t,n){let{start:s,end:o}=to(e,t,n),[i,a]=[r[0]?.index,r.at(-1)?.index];if(i===void 0||a===void 0){x(s===o,"Range");return}
x(ai(e)||a-i+1n===BigInt(r.length),"Skipped"),x(s<=i&&a<o,"Range"),x(ds(e)?i===s:a===o-1n,"Range"),x(r.filter(({header:c})=>c.class==="Message").length<=e.count,"Range")}async function Rd(r,e,t,n){let[{head:s},{joined:o}]=[r.state,r.storedMember],i=p=>p.find(({index:m})=>m===o),[a,{stream:c}]=[i(r.page),s],f=a&&ys(a,t.userKey);if(f)return f;let l=async(p,m,g)=>{let{statement:y,
streams:w}=await vi(p,m,new Map(e===t.breaks?[[c,s]]:[]),g),k=e===t.breaks?i(w[0]?.page??[]):void 0,v=k&&ys(k,m.user);return x(v!==null,"Membership"),{statement:y,admitter:v}},u={stream:c,known:s.position,
window:{kind:"From",start:o,count:1}},{value:d,hangUp:h}=await t.ask({kind:"Read",value:u},l,{signal:n});if(h(),!d.answer.admitter)throw new Y("NoAccess");return d.answer.admitter}var U1=1e3;async function*uw(r,[e,t],n,{isGap:s=!1,ofMessages:o=!1}){let i=t,a=new Set,c=()=>{for(let l of a)l.abort(n.reason)},f=l=>{let[u,d]=[new AbortController,{start:l,count:Math.min(Number(i-l),
U1)}],h,p=()=>{},m=new Promise(k=>{p=k}),g=k=>{m.then(()=>{s&&k<i&&!u.signal.aborted&&(h??=f(k))})};a.add(u);let y=o?{kind:"MessagesFrom",...d,end:i}:{kind:"From",...d},w=r(y,u.signal,{linked:g,turn:m}).
finally(()=>a.delete(u));return w.catch(()=>{}),{start:l,take(){return p(),w.then(k=>({view:k,ahead:h}))}}};n.addEventListener("abort",c);try{for(let l=e,u;l<i;){n.throwIfAborted();let{view:d,ahead:h}=await(u?.
start===l?u:f(l)).take();i=tt(i,d.numbering.position(d.state.head.position+1n));let p=d.page.filter(({position:g})=>g<i),m=p.at(-1);if(!m)return;yield p,[l,u]=[m.position+1n,h]}}finally{n.removeEventListener(
"abort",c),c()}}function Td(r){return r instanceof Le&&["Rollback","Fork"].includes(r.failure)}function dw(r,e){return r instanceof re&&pr(r.errors).some(t=>t instanceof Le&&t.failure===e)}function Ld(r){return r instanceof
De||r instanceof re&&pr(r.errors).some(Td)}var ki=class extends Error{};async function hw(r,{readAt:e,sealOf:t}){let{state:n,storedMember:s,page:o}=await e(r.position);if(r.position<s.floor||o.some(({
id:d})=>d===r.id))return null;let i=async d=>(await e(d)).page.find(({index:h})=>h===d),[a,c]=[s.floor,n.head.position];for(;a<c;){let d=(a+c)/2n,h=await i(d);if(!h)return null;is(h.header)>r.tenure?c=
d:a=d+1n}if(a===s.floor){let d=await t(r.tenure);if(!d||d.position>=s.floor)throw new ki;return d}let f=await i(a);if(f?.entry?.content.kind!=="Seal"||f.header.tenure!==r.tenure||(await i(a-1n))?.id!==
f.header.previous)return null;let l={stream:f.stream,position:a,entry:f.entry};if(r.position>a)return l;let u=await i(r.position);return u&&u.id!==r.id?l:null}function pw({value:r,signature:e}){let t=Xl(r.heads).slice(0,-1),n=new Map(r.heads.map(({id:s},o)=>[s,o]));return({id:s})=>{let o=n.get(s);if(o===void 0||t.length===0)return;let i=t.map((c,f)=>c[o>>f^
1]??be),a=[...r.verdicts,{kind:"Among",index:o,siblings:i}];return{value:{...r,heads:r.heads.slice(o,o+1),verdicts:a},signature:e}}}var D1=3,F1=2*Kn;function mw(r){let e=r.hidden().map(t=>t.filter(({isOwn:n})=>!n));q1(r,e.filter(t=>t.length>0))}function gw(r,e){let t=new Map;for(let n of r.hidden().flat()){let s=n.statement;if(!(!s||
s.value.heads.length<2)){if(!t.has(s)){let o=e.tenures[s.value.tenure]?.key;t.set(s,o&&Mt(o,b.statement,s)?pw(s):null)}n.statement=t.get(s)?.(n)??s}}}function q1(r,e){let t=e.reduce((s,o)=>s+o.length,
0),n=D1*Math.max(e.length,F1);for(let s of e.sort((o,i)=>i.length-o.length)){let o=s.slice(0,-1),i=o.at(-1);if(t<=n||!i)return;let a=o.reduce((f,{tenure:l})=>Math.max(f,l),0),c=r.floor(i.stream);j1(r,
o),r.add({stream:i.stream,position:i.position,id:be,tenure:a}),r.setFloor(i.stream,c),t-=o.length-1}}function j1(r,e){let t=new Set(e);e[0]&&r.remove(e[0].stream,n=>t.has(n))}var io=class{limitMs;running=null;failure=null;constructor(e){this.limitMs=e}async untilDone(e,t,n=performance.now()){let s=!1;for(let o=e();o;o=e()){let[i,a]=[o,this.failure&&this.failure.at>=n?this.
failure:null],c=a?n+this.limitMs-performance.now():1/0,f=l=>[(this.running??this.run(i(l))).then(()=>!0)];if(c<=0||!await ct(f,c,t))throw a?.error;s=!0}return s}run(e){let t=n=>{this.running=null,n instanceof
re?this.failure={at:performance.now(),error:n}:n===void 0&&(this.failure=null)};return this.running=e.then(()=>t(),t),e}};var K1=1e3,Id=Et(0),ww={joins:[],tail:null,expected:[],windowOf:()=>Id},vf=class r{requester;cursors;heads=new Map;unasked=new Set;admitted=new Map;merged=new WeakSet;rewinds=0;tailing=!1;checks;pageSlotsMax=E.
slots;constructor(e,t=new ro){this.requester=e,this.cursors=t,this.checks=new io(e.timeLimitMs)}saved(){let e=i=>[...i].filter(a=>this.lasts(a)),[t,n]=[e(this.heads.values()),e(this.requester.ledger.receipts.
all())],s=n.filter(({isOwn:i})=>i).map(({id:i})=>i),o=new Set([...t,...n].flatMap(({statement:i})=>i??[]));return{heads:t,receipts:n,own:s,statements:[...o]}}restore(e){let{heads:t,receipts:n}=mi(e);for(let s of t)
this.hold(s);for(let s of n)this.requester.ledger.receipts.add(s)}merge(e){let[{heads:t,receipts:n},s]=[mi(e),this.requester.ledger.receipts],o=({stream:i,position:a,tenure:c,id:f})=>{let l=this.heads.
get(i);return(!l||a>l.position&&c>=l.tenure)&&!s.of(i).some(d=>d.id===f)};for(let{stream:i,position:a}of t)s.remove(i,c=>this.merged.has(c)&&c.position<a);for(let i of[...t,...n].filter(o))this.merged.
add(i),s.add(i)}lasts({stream:e,isOwn:t=!1}){return t||!this.unasked.has(e)}has(e){return this.heads.has(e)||this.requester.ledger.receipts.of(e).length>0}hold(e,t,n=[]){let{receipts:s}=this.requester.
ledger,o=this.heads.get(e.stream),i=({id:a})=>a===e.id||a===t?.id||n.some(c=>c.id===a);s.remove(e.stream,i),!o||i(o)?this.heads.set(e.stream,e):s.add(e)}hide(e,t){let{receipts:n}=this.requester.ledger,
s=this.heads.get(e);if(s&&s.position<t&&(this.heads.delete(e),n.add(s)),n.remove(e,o=>o.position<t&&!this.lasts(o)),t===Qr){for(let o of[this.unasked,this.admitted])o.delete(e);this.requester.ledger.hindsight.
leave(e)}n.setFloor(e,t)}snapshotOf({expected:e,windowOf:t,joins:n,tail:s},o){let i=()=>[...new Set([...this.heads.keys(),...e])],a=()=>i().map(c=>this.want(c,t(c)));return this.snapshot(()=>({kind:"O\
pen",joins:n,wants:a(),tail:s,home:null}),o)}async open(e,t){let{disputed:n}=this.requester.ledger;for(let[s,o]=[new Set(n.keys()),this.rewinds];;)try{return await this.confirmed(e,t)}catch(i){let a=[
...n.keys()].filter(c=>!s.has(c));if(a.length===0||!Ld(i)||this.rewinds>o)throw i;for(let c of a)s.add(c)}}async confirmed(e,t,n=[]){let s=await this.snapshotOf(e,t),{answer:o,breaks:i}=s.value;for(let a of o.
streams){let{stream:c}=a.state.head;try{this.has(c)||await this.admit(a,i,o.statement,t.signal),await this.checkReceipts(a,t.signal);let f=e.windowOf(c);ds(f)&&await this.checkFloor(a,i,f,t.signal)}catch(f){
if(s.hangUp(),!Si(f)||n.includes(c)&&i===this.requester.breaks)throw f;return this.confirmed(e,t,[...n,c])}}return s}async admit(e,t,n,s){let{head:o}=e.state,i=await Rd(e,t,this.requester,s);if(t!==this.
requester.breaks)throw new Y("NoAccess");i!==this.requester.userKey&&this.unasked.add(o.stream),this.hold({...o,tenure:n.value.tenure,statement:n},void 0,e.page)}async probe(e){let{value:t,hangUp:n}=await this.
open(ww,{signal:e});return n(),t.answer}async read(e,t,n,s=!1,o={}){let i=[..."start"in t?[t.start]:[],..."end"in t?[t.end]:[]];for(let a=0;a<3;a++){let c=this.requester.losses.numbering(e),f=await this.
readIndexes(e,ed(t,l=>c.index(l)),n,{isGap:s,...o});if(i.every(l=>f.numbering.index(l)===c.index(l)))return f}throw new re([new Xe("the group's authority",new Le("Settings"))])}async readIndexes(e,t,n,s){
let{breaks:o}=this.requester,i=await this.readPage(e,t,n,s);try{return await this.checkReceipts(i,n),await this.checkFloor(i,o,t,n),i}catch(a){if(!Si(a)||o===this.requester.breaks)throw a;return this.
readIndexes(e,t,n,s)}}async checkFloor(e,t,n,s){let[{stream:o,position:i},{floor:a,joined:c}]=[e.state.head,e.storedMember];n.kind==="MessagesBefore"&&e.page.length>0||a<=to(n,0n,i+1n).start||this.admitted.
get(o)===c||(await Rd(e,t,this.requester,s),t===this.requester.breaks&&this.admitted.set(o,c))}async makeRoomForReceipt(e,t,n){let{receipts:s}=this.requester.ledger,o=()=>{let i=s.floor(e);return s.within(
e,i,Qr).length<bm?null:s.oldestWindow(e,i,Qr)};try{return await this.readReceipts(e,Qr,o,t,n)}catch(i){if(!Si(i)&&!this.requester.ledger.disputed.has(e))throw i;return(await this.snapshotOf(ww,{signal:t})).
hangUp(),await this.readReceipts(e,Qr,o,t,n),!0}}checkReceipts({state:{head:e},storedMember:t},n){return this.checkReceiptsIn(e.stream,t.floor,e.position,n)}async checkReceiptsIn(e,t,n,s){let{receipts:o}=this.
requester.ledger,i=()=>o.oldestWindow(e,tt(o.floor(e),t),n);await this.readReceipts(e,t,i,s)}readReceipts(e,t,n,s,o){let i=c=>async f=>{let{floor:l}=(await this.readPage(e,c,f)).storedMember;if(this.requester.
ledger.receipts.within(e,t,l).length>0)throw new Y("NoAccess")},a=()=>{let c=n();return c&&i(c)};return this.checks.untilDone(a,s,o)}async readPage(e,t,n,s={}){let[o,i]=[Math.min(t.count,this.pageSlotsMax),
performance.now()],a=0,c=f=>{a+=f};try{let f=()=>({kind:"Read",value:this.want(e,{...t,count:o})}),{value:l,hangUp:u}=await this.snapshot(f,{...s,signal:n,heard:c});return u(),o===this.pageSlotsMax&&performance.
now()-i<this.requester.timeLimitMs/4&&(this.pageSlotsMax=Math.min(2*o,E.slots)),l.answer.streams[0]}catch(f){let l=Math.floor(a/E.bodyBytes);if(!(f instanceof re)||l===0||o<=1)throw f;return this.pageSlotsMax=
Math.ceil(Math.min(l,o)/2),this.readPage(e,{...t,count:this.pageSlotsMax},n,s)}}pages(e,t,n,s,{isGap:o=!1,ofMessages:i=!1}={}){return uw((c,f,l)=>this.read(e,c,f,o,l),[t,n],s,{isGap:o,ofMessages:i})}async members(e,t,n){
let s=new Map;for(let o=0;o<t.length;o+=E.namedUsers){let i=t.slice(o,o+E.namedUsers),a=()=>({kind:"Members",want:this.want(e,Id),users:i}),{value:c,hangUp:f}=await this.snapshot(a,{signal:n});f();let l=c.
answer.streams[0];await this.checkReceipts(l,n);for(let[u,d]of l.rows)s.set(u,d)}return s}async*list(e,t,n){let s=be;for(;s!==null;){let o={kind:"List",stream:e,map:t,from:s,rows:K1},[i,{breaks:a}]=[this.
heads.get(e),this.requester],c=[...this.requester.ledger.receipts.of(e),...i?[i]:[]],f=(p,m,g)=>{let y=aw(p,m,t,g);return a===this.requester.breaks&&yw(c,[y.head]),y},{value:l,hangUp:u}=await this.requester.
ask(o,f,{signal:n}).catch(p=>this.yieldToSeals(p,n,e));u(),this.checkUndisputed(e);let d={...l.answer.head,tenure:l.chain.current.number,statement:l.answer.statement};d.id!==this.heads.get(e)?.id&&this.
requester.ledger.receipts.add(d),await this.checkReceiptsIn(e,d.position,d.position+1n,n);let h=this.requester.losses.numbering(e);h.base!==Ae(l.chain.current,0n)&&({numbering:h}=await this.read(e,Id,
n)),l.breaks===this.requester.breaks&&(yield{rows:l.answer.rows,numbering:h},s=l.answer.next)}}async*offers(e){let t=be;for(;t!==null;){let{value:n,hangUp:s}=await this.requester.ask({kind:"Offers",after:t},
cw,{signal:e});s(),yield*n.answer.offers,t=n.answer.next}}want(e,t){return{stream:e,known:this.heads.get(e)?.position??null,window:t}}async yieldToSeals(e,t,n){let{chain:s,ledger:o}=this.requester;if(!s||
!Ld(e))throw e;n&&this.checkUndisputed(n),dw(e,"Fork")&&await this.seekProof(t);let i=new r(this.requester.blank()),a=({stream:u,tenure:d})=>d<s.current.number&&!o.disputed.has(u),c=[...this.heads.values(),
...o.receipts.all()].filter(a);c.sort((u,d)=>Number(u.position-d.position));let f=e instanceof De?[e]:[];for(let u of new Set(c.map(({stream:d})=>d))){let d={readAt:p=>i.readPage(u,{kind:"From",start:p,
count:1},t),sealOf:async p=>{let{value:m,hangUp:g}=await this.requester.ask({kind:"Seal",stream:u,tenure:p},fw,{signal:t});return g(),m.answer.seal}},h=0n;try{for(let p of c.filter(m=>m.stream===u)){h=
p.position;let m=await hw(p,d);if(!m)continue;let g=c.map(y=>y.tenure===p.tenure?o.beyondSeal(s,y,m):null);f.push(new De(g.find(Boolean)??null)),this.giveUp(p,tt(p.position,m.position),i.heads.get(u));
break}}catch(p){if(Si(p))continue;if(p instanceof ki){u!==s.group&&o.disputed.set(u,h);continue}if(f.length===0)throw p;break}}throw n&&f.length===0&&this.checkUndisputed(n),o.proof?.tenures.every(u=>u===
s.current.number)&&f.every(u=>u===e)&&f.push(new De(o.proof?.evidence??null)),f.find(({evidence:u})=>u)??f[0]??e}checkUndisputed(e){if(this.requester.ledger.disputed.has(e))throw new De(null)}withoutDisputed(e){
let{disputed:t}=this.requester.ledger,n=lw(e,({state:s,storedMember:o})=>o.floor<=(t.get(s.head.stream)??-1n));for(let s of t.keys())n.disputed.includes(s)||t.delete(s);for(let s of n.disputed)this.hide(
s,Qr);return n}async seekProof(e){let{requester:t,heads:n}=this,s=async(o,i,a)=>{let c=await vi(o,i,new Map,a);return t.ledger.keepProof(o,n,a),c};for(let{stream:o,position:i,statement:a}of[...n.values()]){
if(t.ledger.proof)return;if(!a)continue;let c={stream:o,known:null,window:{kind:"From",start:i,count:1}};try{(await t.ask({kind:"Read",value:c},s,{signal:e})).hangUp()}catch(f){if(!Si(f))return}}}giveUp({
stream:e,tenure:t},n,s){this.heads.get(e)?.tenure===t&&this.heads.delete(e),this.requester.ledger.forget(e,t),s&&this.hold(s),this.cursors.rewind(e,this.requester.losses.numbering(e).position(n)),this.
rewinds++}crossLoss(e,t){let{ledger:n,losses:s}=this.requester;s.setAside(e,[...this.heads.values(),...n.receipts.all()]);for(let f of[this.heads,this.unasked,this.admitted,n])f.clear();let i=e.tenures.
filter(({copied:f,record:l})=>f!==null&&!t.has(l)).find(({loss:f})=>t.tenures.some(l=>l.loss===f)),{cursors:a,left:c}=this.cursors.saved();if(i)for(let[f]of[...a,...c])this.cursors.rewind(f,Ae(i,0n))}snapshot(e,t){
let n=e(),s=bf(n)?.stream;return this.continuation(e,t).catch(o=>this.yieldToSeals(o,t.signal,s))}async continuation(e,{linked:t,turn:n,...s}){let{ledger:o}=this.requester,{receipts:i}=o,a=({stream:A})=>!o.
disputed.has(A),c=()=>({operation:e(),held:new Map([...this.heads].filter(([,A])=>a(A))),promised:i.all().filter(a),breaks:this.requester.breaks}),{operation:f,held:l,promised:u,breaks:d}=c(),h=()=>(d!==
this.requester.breaks&&({operation:f,held:l,promised:u,breaks:d}=c()),f),p=new WeakMap,m=async(A,R,U)=>{try{let L=await vi(A,R,l,U,t);return yw(u,L.statement.value.heads),p.set(L,U),L}catch(L){throw Td(
L)&&o.keepProof(A,l,U),L}},g=await this.requester.ask(h,m,s).finally(()=>n),{chain:y}=g.value;if(y.current.record!==this.requester.chain?.current.record)return g.hangUp(),this.continuation(e,s);let w=f.
kind==="Open"?this.withoutDisputed(g.value.answer):g.value.answer,{statement:k}=w;try{let A=bf(f);A&&this.checkUndisputed(A.stream);let R=w.streams.flatMap(({page:U})=>U);o.record(y,k,R);for(let U of w.
streams)o.hindsight.checkPage(y,U)}catch(A){throw g.hangUp(),A instanceof Le?new re([new Xe("the group's authority",A)]):(o.keepProof(y,l,p.get(g.value.answer)),A)}let v=f.kind!=="Open"||this.hasRoomFor(
k.value.heads);for(let{state:A,storedMember:R,page:U,numbering:L}of w.streams){let{survivors:J,rewind:j}=this.requester.losses.follow(y,A.head.stream,L);for(let Q of J)i.add(Q);if(j!==null&&this.cursors.
renumber(A.head.stream,j),!v&&A.head.stream!==y.group&&!this.has(A.head.stream))continue;let q=l.get(A.head.stream);this.hide(A.head.stream,R.floor),i.trees.set(A.head.stream,A.tip.tree),this.hold({...A.
head,tenure:y.current.number,statement:k},q&&q.position>=R.floor?q:void 0,U)}if(f.kind==="Open"){let A=new Set(w.streams.map(({state:R})=>R.head.stream));for(let{stream:R}of[...l.values(),...u])A.has(
R)||this.hide(R,Qr)}return mw(i),gw(i,y),{...g,value:{answer:w,chain:y,breaks:d}}}hasRoomFor(e){let t=[...this.heads.values(),...this.requester.ledger.receipts.all(),...e];return new Set(t.map(({stream:n})=>n)).
size<=Kn}};function Si(r){return r instanceof Y&&r.refusal==="NoAccess"}function yw(r,e){let t=new Map(e.map(({stream:n,position:s})=>[n,s]));for(let{stream:n,position:s}of r)x(s<=(t.get(n)??s),"Rollb\
ack")}var $1=5,kf=class{parts;courier;removals;restoring=null;last=Promise.resolve();constructor(e,t){this.parts=e,this.courier=t,this.removals=new Cn(e.requester,"Removals")}async reviveRemovals(){let{fates:e,
record:t,userKey:n}=this.parts.requester,s=o=>{let[{status:i},a]=[o,ft(o)];return i.kind==="Refused"&&i.refusal==="NoSuchTarget"&&a?.kind==="Kick"?a.user:n};for(let[o,i]of e.thwarted()){let a=[...new Set(
[n,...i.map(s)])],c=await this.parts.reader.members(o,a,F()).catch(l=>{if(l instanceof re)throw l}),f=c?.get(n)?.role;for(let l of i.filter(u=>f&&c?.has(s(u))))(f!=="Member"||ft(l)?.kind==="Retract")&&
t.change(l,{judged:null})}}restoreRemovals(){return this.removals.work()===0?null:(this.restoring??=this.runRounds(this.removals,!1).finally(()=>{this.restoring=null}),this.restoring)}dismiss(e){let t=this.
listed(e);t&&this.parts.requester.record.change(t,Oc)}repeat(e){let t=this.last.then(()=>this.repeatNow(e));return this.last=t.catch(()=>{}),t}listed({addressed:e,position:t}){let{fates:n}=this.parts.
requester,s=n.at(e.stream,t);return s&&n.listed(s)?s:void 0}async repeatNow(e){let{keeper:t,requester:n,reader:s,directory:o}=this.parts;await t.persist();let[{record:i},a]=[n,this.listed(e)];if(!a)return null;
i.change(a,{status:{kind:"Waiting"},judged:n.chain?.current.record??null,isTold:!1});let c=await this.runRounds(new Cn(n,a),Sc(e.addressed.entry.content)),f=i.latest(a);if(!f||f.status.kind==="Sent"||
f.status.kind==="Discarded")return c;if(this.isNeedless(f))return i.change(f,{isTold:!0}),null;if(f.status.kind==="Refused")throw Tr(e.addressed,f.status.refusal);if(f.status.kind==="OverQuota")throw new pt(
f.status.quota);let l=(await s.probe(F())).streams.map(({state:u})=>u.head.stream);throw l.includes(f.stream)?new Rt([f.addressed??e.addressed],new Y("DeadlinePassed")):l.includes(o.group)?new Y("NoAc\
cess"):new cr}isNeedless({status:e,addressed:t,stream:n,number:s}){if(e.kind!=="Refused"||!t)return e.kind==="Lost";if(e.refusal!=="NoSuchTarget")return e.refusal==="AlreadyMember";let o=t.entry.content;
return this.parts.requester.record.all().some(i=>{let a=i.stream===n?ft(i):null;return o.kind==="Kick"?a?.kind==="Unban"&&a.user===o.user&&s<i.number:o.kind==="Unban"?a?.kind==="Kick"&&a.user===o.user&&
i.number<s:o.kind==="Revoke"&&a?.kind==="Invite"&&a.key===o.key})}async runRounds(e,t){let n;for(let[s,o]=[e.work(),0];s>0;s=e.work())if(t&&await this.restoreRemovals(),n=(await this.courier.round(e)).
at(-1),o=e.work()<s?0:o+1,o>$1)throw new re([new Error("the authority gives no final verdict")]);return this.parts.hastenOutbox(),n??null}};var W1=r=>["Lied","Declined"].includes(`${Za(r)}`),Sf=class{router;probeErrors=[];sourceErrors=[];checkErrors=[];homeHasSpoken=null;isHelping=!1;errand=new AbortController;challenge=null;constructor(e){
this.router=e}act(e){let{router:t}=this;e.type==="Probe"?this.probe(e.limit):e.type==="Search"?this.search(e.source,e.limit):e.type==="Check"&&t.user.home?this.check(t.user.home,e.limit):e.type==="Vou\
ch"?this.vouch():e.type==="Cancel"?this.errand.abort():e.type==="Close"&&t.authority?.disconnect()}heed(e,t){let{directory:n,user:s}=this.router;e.kind==="Chain"&&n.learn(e.value,s.home?.server);let o=e.
kind==="Status"&&e.value.kind==="Check"&&e.value.value;return o&&o.server===n.chain?.current.server&&(this.challenge={asked:o,address:t},this.router.tell({type:"Challenged"})),e.kind==="Chain"}help(e,t){
let{directory:n,authority:s}=this.router,o=t==="Behind"&&e==="Direct"&&s;if(this.isHelping||!(o||t==="Unavailable"))return;this.isHelping=!0;let i=()=>{this.isHelping=!1};(o?n.show(s):yg(this.router)).
then(i,i)}async pingUntilSilent(e,t){let{directory:n}=this.router,s=o=>e.call({kind:"Chain",group:n.group,...n.held},o);for(;;){await Tt(E.idleStatusRepeatMs+E.statusPeriodMs,t);let{outcome:o}=await zt(
s,Lr(0),t);if(o==="Silent"||o==="Failed")return}}async probe(e){let{signal:t}=this.renew(),n=i=>this.time(null,i,e),{outcome:s,errors:o}=await zt(n,e,t,this.router.authority??void 0);t.aborted||(this.
probeErrors=o,this.router.tell({type:"Probed",outcome:s}))}async check(e,t){let n=new AbortController;this.homeHasSpoken=Tt(E.firstStatusMs+e.path.timeoutMs(),n.signal).catch(()=>{});let s=(a,c)=>{let f=this.
heed(a,c);if(n.abort(),a.kind==="Status"&&a.value.kind==="CutOff")throw new Error("it is cut off");return f},{outcome:o,errors:i}=await zt(a=>this.time(e,{...a,isInterim:s},t),t,F());n.abort(),this.checkErrors=
i,this.router.tell({type:"Checked",outcome:o})}async time(e,t,n){let s=e??this.router.authority;if(!s)throw new Error("no address to call");let{request:o,accept:i}=this.router.askTime(e?.server??null,
n),{first:a}=await s.call(o,t);if(await i(a)===null){if(e||s===this.router.authority)throw new Error("its tenure has ended");return this.time(null,t,n)}}async search(e,t){let{router:n}=this,{directory:s,
user:o}=n,{signal:i}=this.renew(),a=n.authority?.addresses.join(),c=[...s.searchLinks().filter(m=>m.addresses.join()!==a),...o.home?[o.home]:[]],[f,l]=[c[e],performance.now()],u=e>0?this.sourceErrors:
[];f&&this.sourceErrors.length===0&&(this.sourceErrors=[new Xe(`${f.addresses}`,"no answer")]);let{outcome:d,errors:h}=f?await zt(m=>s.ask(f,m),t,i,f):await Promise.resolve({outcome:"Failed",errors:[]});
if(f&&d==="Answered"&&n.corroboration.heard(f,performance.now()-l),f!==o.home&&!(f?.server===n.authority?.server&&n.isDirect)&&f?.disconnect(),i.aborted)return;this.sourceErrors=[...u,...h];let p=e+1>=
c.length;p&&!n.authority&&n.failHopeless(m=>s.usable?W1(m):!!_u(this.sourceErrors)),n.tell({type:"Searched",outcome:d,is_last:p})}async vouch(){let[{authority:e,user:t},n]=[this.router,this.challenge];
if(!e||!t.home||!n)return;let s=t.home.at(n.address);await zt(async i=>{let{first:a}=await e.call({kind:"Attest",value:n.asked.nonce},i);a.kind==="Attested"&&await s.call({kind:"Reached",value:a.value},
i)},Lr(0),F()),this.router.isDirect||e.disconnect()}renew(){return this.errand=new AbortController,this.errand}};var Ef=class{router;request;terms;caller;errors={Home:[],Direct:[]};way="Home";isAnswered=!1;calls={};abort=()=>this.reject(this.terms.signal.reason);constructor(e,t,n,s){this.router=e,this.request=t,
this.terms=n,this.caller=s,n.signal.addEventListener("abort",this.abort)}send(e,t){let n=e==="Home"&&this.calls.Home?.signal.aborted===!1;this.drop("Direct",e),n&&this.terms.lane==="live"&&t?.disconnect();
let s=new AbortController;[this.calls[e],this.way]=[s,e];let{signal:o}=s;t&&this.ask(e,t,o).catch(i=>o.aborted||this.reject(i))}reopen(){this.calls[this.way]?.abort(this.way==="Home"?new Error("the ho\
me has failed a request"):new zs)}reject(e){this.isAnswered||(this.hangUp(),this.caller.reject(e))}hangUp(){this.terms.signal.removeEventListener("abort",this.abort),this.drop("Home","Direct"),this.router.
end(this.request)}drop(...e){for(let t of e)this.calls[t]?.abort()}async ask(e,t,n){let{router:s,request:o,terms:i}=this,a=i.attempt(e==="Home"?t.server:null,s.timeLeftMs(o));this.errors[e].length===0&&
(this.errors[e]=[new Xe(t.addresses.join(),"no answer")]);let c=i.purpose??(i.lane==="history"||i.kind==="Reopen"?"Upkeep":"Live");s.corroboration.askAhead(e,c);let f;try{f=await t.call(a.request,{lane:i.
lane,wanted:s.corroboration.wanted(e,c),signal:n,isInterim:(d,h)=>{let p=this.heed(e,d,h);return p&&s.corroboration.askAhead(e,c),p},heard:d=>{i.heard?.(d),this.tell(e,{Heard:d})},silent:()=>{i.troubled?.(),
this.tell(e,"Silent")}})}catch(d){if(n.aborted||!(d instanceof re))throw d;return this.fail(e,d.errors)}let{first:l,address:u}=f;l.staples&&await s.corroboration.takeStaples(t,e,c,l.staples),l.kind!==
"Problem"&&l.kind!=="Chain"&&await s.corroboration.wait(e,c,s.timeLeftMs(o),n),e==="Direct"&&await s.errands.homeHasSpoken,n.throwIfAborted(),l.kind==="Problem"&&l.value.kind==="UnknownGroup"&&t.avoid(
u);try{let d=await a.accept(l);if(n.aborted)return;d===null?this.discard(e,t,f):this.win(e,d,t,f)}catch(d){n.aborted||this.fail(e,[new Xe(u,d)])}}discard(e,t,{address:n,first:s}){this.drop(e),this.terms.
lane==="live"&&s.kind==="Snapshot"&&t.disconnect([n]),this.fail(e,[new Xe(n,new Error("its tenure has ended"))])}win(e,t,n,{address:s,next:o}){let{router:i}=this,a=e==="Direct"&&this.calls.Home?.signal.
aborted===!1;this.drop(e==="Home"?"Direct":"Home"),a&&i.user.home?.disconnect(),[this.isAnswered,this.way]=[!0,e],this.tell(e,"Answered"),this.caller.resolve({value:t,isViaHome:e==="Home",hangUp:()=>this.
hangUp(),next:async(c,f)=>{let d=await o(c,h=>i.errands.pingUntilSilent(n.at(s),h),h=>(f(),n.avoid(s),i.exchange("live",{signal:h,purpose:"Upkeep"},i.askTime).then(({hangUp:p})=>p(),()=>{}))).catch(h=>{
if(h instanceof zs)return{kind:"Renew"};throw h});return d?.kind==="Status"&&this.heed(e,d,s),d},end:c=>{c&&!this.calls[e]?.signal.aborted&&n.avoid(s),this.fail(e,[new Xe(s,c)]),this.hangUp()}})}heed(e,t,n){
let{router:s}=this;if(e==="Direct")return!1;if(t.kind==="Status"){let o=t.value.kind!=="Waiting"&&t.value.kind!=="Idle";o&&!this.isAnswered&&this.terms.troubled?.(),o&&(this.errors.Home=[new Xe(n,"it \
cannot reach the group's authority")]);let i=s.directory.usable&&!s.authority;t.value.kind==="CutOff"&&!i&&this.fail(e,this.errors.Home,"CutOff")}return s.errands.heed(t,n)}fail(e,t,n=Za(t)){this.calls[e]?.
abort(t[0]),this.errors[e]=t,this.router.errands.help(e,n),this.tell(e,{Failed:n==="Unavailable"&&this.terms.isGap?{Busy:0}:n}),!this.isAnswered&&Object.values(this.calls).every(s=>s.signal.aborted)&&
this.terms.troubled?.()}tell(e,t){this.router.tell({type:"Call",request:this.request,way:e,news:t})}};var G1=1.5,Af=class{user;directory;askTime;errands;corroboration;id;exchanges=new Map;place=null;constructor(e,t,n){this.user=e,this.directory=t,this.askTime=n,this.id=e.dispatcher.add(this),this.errands=
new Sf(this),this.corroboration=new Zc(e,t),t.changed=()=>this.noteChange()}get authority(){let{authority:e}=this.directory;return e?.addresses.length?e:null}get isDirect(){return[...this.exchanges.values()].
some(({way:e})=>e==="Direct")}get isAtHome(){return this.user.dispatcher.isAtHome(this.id)}get isRelayed(){return this.isAtHome&&this.directory.isRelay(this.user.home?.server??null)}exchange(e,t,n){return new Promise(
(s,o)=>{let{signal:i,isGap:a,limitMs:c=this.user.timeLimitMs*(a?G1:1)}=t,f=t.kind??(a?"Gap":"Plain");i.throwIfAborted(),this.noteChange();let l=this.user.dispatcher.hold(this);this.exchanges.set(l,new Ef(
this,l,{...t,lane:e,attempt:n},{resolve:s,reject:o}));let u=Math.min(Math.max(Math.ceil(c),0),Number.MAX_SAFE_INTEGER);this.tell({type:"Begin",request:l,kind:f,limit:u})})}end(e){this.user.dispatcher.
release(e),this.exchanges.delete(e)&&this.tell({type:"End",request:e})}timeLeftMs(e){return this.user.dispatcher.timeLeftMs(this.id,e)}tell(e){this.user.dispatcher.tell(this.id,e)}act(e){let t="reques\
t"in e?this.exchanges.get(e.request):this.errands.act(e);t&&(e.type==="Send"?t.send(e.way,e.way==="Home"?this.user.home:this.authority):e.type==="Reopen"?t.reopen():t.reject(this.errorOf(t.errors)))}failHopeless(e){
for(let t of this.exchanges.values())e(t.errors.Home)&&t.reject(this.errorOf(t.errors))}noteChange(){let{authority:e,directory:t,place:n}=this,s=`${t.tenure} ${t.usable?.current.key} ${e?.addresses}`;
if(this.place={name:s,authority:e,hints:t.hints},n?.name!==s?this.tell({type:"Moved",is_located:e!==null}):n.hints!==t.hints&&this.tell({type:"Hinted"}),n?.authority?.server!==e?.server){for(let o of this.
exchanges.values())o.isAnswered&&o.way==="Direct"&&o.reopen();n?.authority?.disconnect()}}errorOf({Home:e,Direct:t}){let{checkErrors:n,probeErrors:s,sourceErrors:o}=this.errands,i=[...e,...this.directory.
usable?t.length>0?t:s:o];this.user.dispatcher.isAtHome(this.id)||i.push(...n.filter(({cause:c})=>Qe(c,"NotRegistered")));let a=this.user.home?.server===this.directory.chain?.current.server;return Jn(i,
t.length>0?t:a?e:[])}};async function xw(r,e,t,n){x(n.kind==="Tail","Shape");let{heads:s,request:o,tenure:i}=n.statement.value,a=s[0]&&t.get(s[0].stream);x(a,"Shape");let c=bc(r,n.statement);x(o===null,"OtherRequest");let f=new Hn(
r),l=[],{tip:u,settings:d}=a,h=u.tenure;for(let g of n.steps){if(g.kind==="Slots"){let y=f.link(u,g.value,E.slots-l.length);for(let w of y.commits)bd(w,d),vd(w,d),w.entry&&(d=Gc(d,w.entry,w.index)),h=
w.header.tenure,l.push(w);u=y.tip}else u=f.skip(u,g.value,e);x(hc(d)===u.roots.settings,"Settings")}x(!f.isOwedASlot,"Skipped"),x(s.length===1&&Br(Qo(u),s[0]),"Head"),x(i>=h,"Tenure"),kd(l),x(On(...d.
namings),"Settings"),new Hr().check(r,l),f.warrant(u.stream,null,l,n.warrants);let p=await f.finish(),m=jg(l).filter(({header:g})=>e!=="Heads"||g.class!=="Message");return{statement:c,commits:m.map(p),
state:Md(u,d)}}var Of=class{cursors;group;delivered=new Map;constructor(e,t){this.cursors=e,this.group=t;let n=e.saved();for(let[s,{messages:o}]of[...n.cursors,...n.left])this.delivered.set(s,o)}get hasMetLoss(){let{
delivered:e,cursors:t}=this;return[...e.values()].some(n=>n>fe(n))||[...t.trails.values()].some(n=>n.loss>0)}hasUntold(e){return[...this.cursors.trails.values()].some(t=>new hs(t).settleUnseen(sd(e)))}settle({
streams:e},t,n){let{cursors:s}=this,o=new Map;for(let i of s.isResumed?e:[])o.set(i.state.head.stream,this.settleShown(i,t.current.loss,n));for(let[i,a]of s.trails){let c=!o.has(i)&&a.loss!==t.current.
loss&&a.settleUnseen(sd(t));c&&(o.set(i,[c]),this.group.rewind(i,c.start),this.delivered.delete(i))}return[...o].flatMap(([i,a])=>a.map(c=>({stream:i,...c})))}settleShown({state:e,numbering:t,member:n,
firstJoined:s},o,i){let{stream:a}=e.head,[c,f]=[this.cursors.progress(a),this.cursors.trails.get(a)],l=this.delivered.get(a)??c?.messages??0n,u=tt(l,c?.messages??l);this.delivered.set(a,t.renumbered(u));
let d=i||u<l||!this.cursors.get(a)?t.lostSince(u,l):[],h=f&&f.loss!==o?f.settleShown(o,t):[],p=f?.fallTo(n.floor);if(p){let{commits:m,messages:g}=p[1].messages===0n?wr(s):p[1];this.group.rewind(a,g,m),
this.delivered.delete(a),h.push({start:p[0],end:t.keptBefore(u)})}return[...d,...h.filter(m=>m.start<m.end&&(u===l||m.start<u))]}};async function*bw(r,e,t,n){let s=r.flatMap(({view:{state:o,numbering:i,page:a},cursor:c})=>{let[f,l]=[c.messages,i.position(o.head.position+1n)];return f<l&&a.at(-1)?.index!==o.head.position?[()=>t.read(
o.head.stream,{kind:"MessagesBefore",start:f,end:l,count:e},n,!0)]:[]});for(;s.length>0;)for(let{state:o,page:i}of await Promise.all(s.splice(0,8).map(a=>a()))){let a=i.filter(({isSkippable:c})=>!c);a.
length>0&&(yield{kind:"Newest",stream:o.head.stream,commits:a})}}var z1=800,vw=r=>r.filter(({header:e})=>e.class==="Message"),kw=r=>vw(r).filter(({entry:e})=>e);function Sw(r,e){let t=vw(e);return t.length<r.count||2*kw(e).length>=r.count?M0(r,e.filter(({header:n})=>n.
class!=="Purge").length,t.length):e.find(({position:n})=>n===t[0]?.purge)?.entry?.content.kind==="Expire"?0:Math.max(Math.min(t.length,z1-t.length),0)}function Ew(r,e){let t=kw(e).at(-r.count);return t?
e.slice(e.indexOf(t)):e}var _d=1e4,V1=2e3,Mf=class{parts;wake;isAnswered=!0;dueAt;underWay=[];outcomes=[];owed=null;receipt=null;newestReceipt=null;removals=new Map;lapse=null;constructor(e,t){this.parts=e,this.wake=t,this.dueAt=
this.nextDue()}hasten(){this.dueAt=Number.NEGATIVE_INFINITY,this.wake()}retry(){this.isAnswered||(this.dueAt=Math.min(this.dueAt,performance.now()+_d*Math.random()))}settle(){this.lapse||(this.lapse={
at:performance.now()+Vc.alone,isChecked:!1},this.parts.requester.restsOnVouches&&(this.dueAt=Math.min(this.dueAt,this.lapse.at))),this.removals.clear(),[this.owed,this.isAnswered]=[null,!0],this.outcomes=
this.outcomes.filter(e=>"error"in e&&e.error instanceof De)}noteRemoval({stream:e,position:t}){this.removals.set(e,t)}noteReceipt(e){this.newestReceipt=e,this.wake()}waited(e){for(let t of[this.owed,this.
receipt])t&&(t.graceMs-=e)}poll(e,t){for(let s of this.outcomes.splice(0)){if("error"in s){if(s.error instanceof De)throw s.error;if(!(s.error instanceof re))return null;this.isAnswered=!1;continue}if(X1(
s.shown,s.before))return null;this.isAnswered=!0,this.owed??={shown:s.shown,graceMs:_d}}if(this.owed&&this.isMet(this.owed.shown,e)&&(this.owed=null),this.owed&&this.owed.graceMs<=0)throw new Ws;let n=performance.
now();return this.isReceiptLate(e)&&!this.owed&&this.underWay.length===0&&(this.dueAt=n),n>=this.dueAt&&(n-(this.underWay[0]?.began??n)>_d&&(this.isAnswered=!1),this.check(t)),Math.min(this.dueAt-performance.
now(),this.owed?.graceMs??1/0,this.receipt?.graceMs??1/0)}isReceiptLate(e){let t=i=>(e.get(i.stream)?.head??i).position<i.position,{receipt:n,newestReceipt:s}=this,o=n!==null&&t(n.head);return o&&n.graceMs>
0?!1:([this.receipt,this.newestReceipt]=[s&&t(s)?{head:s,graceMs:V1}:null,null],o)}isMet({heads:e,tenure:t},n){let s=({stream:o,position:i})=>{let a=n.get(o);return a?a.head.position>=i&&a.tip.tenure>=
t:i<(this.removals.get(o)??0n)};return e.every(s)&&e.filter(({stream:o})=>n.has(o)).length>=n.size}async check(e){let{reader:t,requester:n}=this.parts,s={began:performance.now(),own:new AbortController},
o=AbortSignal.any([e,s.own.signal]);this.underWay.splice(1,1,s)[0]?.own.abort();let i=this.nextDue();this.dueAt=Math.max(i,performance.now()+E.statusPeriodMs);let a=this.lapse?.isChecked?"Check":"Firs\
tCheck",c=[...t.heads.values(),...n.ledger.receipts.all()],f=await n.ask({kind:"Heads"},Zs,{signal:o,purpose:a}).then(({value:l,hangUp:u})=>{u(),this.lapse&&(this.lapse.isChecked||=this.lapse.at<=s.began);
let d=l.answer.statement.value,h=d.heads.filter(({stream:p})=>!n.ledger.disputed.has(p));return{shown:{...d,heads:h},before:c}},l=>({error:l}));(!o.aborted||"error"in f&&f.error instanceof De)&&this.outcomes.
push(f);for(let{own:l}of this.underWay.splice(0,this.underWay.indexOf(s)+1))l.abort();this.underWay.length===0&&(this.dueAt=Math.min(this.dueAt,i)),this.wake()}nextDue(){return performance.now()+this.
parts.user.spotCheckAfterMs*(1+Math.random())}};function X1({heads:r},e){let t=new Map(r.map(n=>[n.stream,n]));return e.some(n=>{let s=t.get(n.stream);return s!==void 0&&s.position<=n.position&&s.id!==
n.id})}function Aw({floor:r,first:e,joined:t,end:n},s,o,i){return s&&!s.isLeft?{kind:fe(s.commits)>0n&&s.commits<r?"Returned":"Continued",cursor:Xu(Yu(s,r),n)}:s?{kind:"Entered",cursor:s.messages>n?wr(t):Yu(
s,r)}:o?{kind:"Entered",cursor:wr(tt(i,e))}:{kind:"First",cursor:wr(i)}}var Y1=new TextDecoder("utf-8",{ignoreBOM:!0});function Rf({header:r,stream:e,position:t,entry:n}){return n?.content.kind!=="Message"||n.content.content_type!=="text/plain"?null:{id:r.author,stream:e,
position:t,author:n.author,text:Y1.decode(n.content.body)}}async function*Ow(r,e,t){for await(let n of r){for(let s of n.kind==="Commits"?n.commits.flatMap(o=>Rf(o)??[]):[])e.handling=s,e.confirm(),yield s;
e.handling=null,e.confirm(),await t.persist()}}var Cd={least:16,most:200,together:256},Z1=4096,Tf=class{parts;closed=new AbortController;round=new AbortController;spotChecks;wake=()=>{};isUpstreamDown=!1;isSilent=!1;isReachable=!0;cursors;mode;screen;isNewestFirst;followed=new Map;opened=null;screens=new Map;breaks=null;lost;announcedTenure=null;constructor(e,t){
this.parts=e;let{reader:n}=e;if(n.tailing)throw new Error("this group already has an open session");t.signal?.throwIfAborted(),this.cursors=e.cursors.openSession(),this.lost=new Of(this.cursors,e.cursors),
this.mode=t.mode??"Full",this.screen=(this.mode==="Full"?Et:A0)(t.screen??50),this.isNewestFirst=(t.newestFirst??!1)&&this.mode!=="Heads",this.spotChecks=new Mf(e,()=>this.wake()),e.spotChecks=this.spotChecks,
n.tailing=!0;let s=()=>this.close();t.signal?.addEventListener("abort",s),this.closed.signal.addEventListener("abort",()=>{this.round.abort(),t.signal?.removeEventListener("abort",s),n.tailing=!1,this.
opened?.hangUp()})}close(){this.closed.abort()}async open(e,t={}){let{reader:n,directory:s}=this.parts;this.opened?.hangUp();let o=[s.group,...e.map(({stream:u})=>u)],i=0,a=u=>{i+=u},c=u=>n.open({joins:e,
tail:this.mode,expected:o,windowOf:u},{...t,signal:this.round.signal,heard:a}),f=u=>ds(u)&&i>Z1?{...u,count:0}:u,l=await c(u=>f(this.windowOf(u))).catch(u=>{if(!(u instanceof re)||i<E.bodyBytes)throw u;
return c(d=>({...this.windowOf(d),count:0}))});this.opened=l,this.parts.reached(),this.announcedTenure??=l.value.chain.current.number,this.round.signal.aborted&&l.hangUp(),this.screens.clear();for(let u of ai(
this.screen)?l.value.answer.streams:[]){let{stream:d}=u.state.head;this.cursors.get(d)||this.screens.set(d,await this.wholeScreen(u))}return l}async wholeScreen(e){let[{stream:t},n]=[e.state.head,e.member.
floor];for(let{page:s}=e;;){let o=Sw(this.screen,s),i=s[0]?.position??ao(e);if(o===0||i<=n)return s;let a={kind:"MessagesBefore",start:n,end:i,count:o},c=await this.parts.reader.read(t,a,this.round.signal,
!0).catch(f=>{if(!(f instanceof Y)||Mw(f))throw f});if(c?.page.at(-1)?.index!==fe(i)-1n)return s;s=Ew(this.screen,[...c.page,...s])}}session(e){let{streams:t}=e.value.answer,{isResumed:n}=this.cursors;
if(!n){let o=t.map(i=>[i.state.head.stream,this.start(i).cursor]);for(let[i,a]of o)this.cursors.move(i,a);this.cursors.confirm()}let s=this.handOver(this.events(e,n));return{snapshot:e.value.answer,texts:()=>Ow(
s,this.cursors,this.parts.keeper),spotCheck:()=>this.spotChecks.hasten(),reconnect:()=>{this.parts.user.links.transport.forgetConnections?.(),this.round.abort()},close:()=>this.close(),[Symbol.asyncIterator]:()=>s}}windowOf(e){
let t=this.cursors.get(e);if(!t)return this.screen;let n=Math.floor(Cd.together/this.cursors.count),s=Math.min(Math.max(n,Cd.least),Cd.most),o={start:fe(this.nextOf(t)),count:this.mode==="Heads"?0:s};
return this.mode==="Messages"?{kind:"MessagesFrom",...o,end:eo}:{kind:"From",...o}}nextOf({commits:e,messages:t}){return this.mode==="Full"?e:t}wouldSkip(e,t){let n=this.cursors.get(e);return this.breaks!==
this.parts.directory.breaks?!0:this.mode==="Heads"||n===void 0?!1:this.parts.requester.losses.numbering(e).renumbered(this.nextOf(n))<t}async*tellLost(e,t,n){let s=n!==this.breaks,o=s?this.parts.requester.
fates.lost():[],i=new Set(o.map(({addressed:c})=>c.stream));s&&(this.announcedTenure=Math.min(this.announcedTenure??0,t.current.number));let a=n>0||t.current.loss>0||this.lost.hasMetLoss;a&&s&&await this.
parts.keeper.persist(),[this.breaks,this.cursors.loss]=[n,t.current.loss];for(let c of a?this.lost.settle(e,t,s):[])i.delete(c.stream),yield{kind:"Lost",...c};a&&this.cursors.confirmLosses();for(let c of i)
yield{kind:"Lost",stream:c,start:0n,end:0n}}async*handOver(e){for await(let t of e){if(this.closed.signal.aborted)return;let n=typeof t=="function"?t():t;"commits"in n&&this.cursors.noteDelivery(n.stream,
n.commits),"notices"in n&&this.cursors.noteDelivery(n.stream,n.notices),yield n,this.cursors.confirm()}}async*events(e,t){let n=e;try{for(let s=0,o=!1;!this.closed.signal.aborted;){try{n??=yield*this.
reopen(o?"Plain":"Reopen"),s=0;let i=yield*this.catchUp(n.value,a0(this.mode,t||n!==e));if(this.followed.size===0)return;i&&(yield*this.tail(n)),n.end()}catch(i){if(!this.round.signal.aborted){if(Mw(i))
throw i;n?.end(i),yield{kind:"Reconnecting",cause:i},n||await Tt(es(++s),this.round.signal).catch(()=>{})}}n?.hangUp(),[n,o]=[null,this.round.signal.aborted],this.round.abort(),this.round=new AbortController}}finally{
this.close()}}async*reopen(e){let t=()=>{},n=new Promise(o=>{t=o}),s=this.open([],{kind:e,troubled:t});return await Promise.race([s,n])||(yield*this.setUpstreamDown(!0)),s}*setUpstreamDown(e){this.isUpstreamDown&&
!e&&this.spotChecks.retry(),this.isUpstreamDown=e,yield*this.tellReachable()}*tellReachable(){let e=!this.isUpstreamDown&&!this.isSilent&&this.spotChecks.isAnswered;this.isReachable!==e&&(this.isReachable=
e,yield{kind:"Reachable",isReachable:e})}*announce(e=this.parts.directory.chain){!e||e.current.number<=(this.announcedTenure??-1)||(this.announcedTenure=e.current.number,yield{kind:"Handoff",chain:e})}async*catchUp({
answer:e,chain:t,breaks:n},s){let{cursors:o}=this;this.spotChecks.settle(),this.isSilent=!1,yield*this.setUpstreamDown(!1),yield*this.announce(t),yield*this.tellLost(e,t,n),this.followed.clear();for(let{
state:l}of e.streams)this.followed.set(l.head.stream,l);for(let[l]of o.saved().cursors)this.followed.has(l)||(yield()=>this.remove(l));let i=e.streams.map(l=>({view:l,...this.start(l)})),a=new Set([...this.
followed.keys()].filter(l=>o.progress(l)?.isLeft)),c=({view:l,cursor:u})=>{let[{stream:d},{floor:h}]=[l.state.head,l.member],p=o.progress(d)??wr(0n);if(p.commits<h)for(let m of o.trailsOf(d,u.commits))
m.noteRise(h,p);o.progress(d)===void 0?o.move(d,u):n===this.parts.directory.breaks&&o.move(d,this.start(l).cursor)};for(let l of i.filter(({kind:u})=>u==="Returned"))yield()=>(c(l),{kind:"StreamRemove\
d",stream:l.view.state.head.stream});yield()=>(i.forEach(c),{kind:"Snapshot",snapshot:e}),yield*this.announce();let f=i.filter(({kind:l})=>this.isNewestFirst&&l!=="First");yield*bw(f,this.screen.count,
this.parts.reader,this.round.signal);for(let{view:l,cursor:u}of i){let[{state:d,numbering:h},p]=[l,this.screens.get(l.state.head.stream)],m=this.nextOf(u);if(this.mode==="Heads"&&!(p?.[0]&&p[0].position<=
m))continue;let g=s==="Full"?void 0:qg(p??[]),y=g&&(a.has(g.stream)||g.position>l.firstJoined);for await(let w of this.backlog(l,y?[]:p??l.page,m)){let[k,v]=[w.slice(0,g?w.indexOf(g)+1:0),m];if(g&&k.length>
0&&(yield()=>this.deliver("Full",k,d,v,g),[w,m]=[w.slice(k.length),h.renumbered(g.position+1n)],w.length===0))continue;let[A,R]=[m,w.at(-1)];if(!R||this.wouldSkip(R.stream,A))return!1;yield()=>this.deliver(
s,w,d,A,R),m=h.renumbered(R.position+1n)}if(m<ao(l))return!1}return i.some(({view:l})=>this.wouldSkip(l.state.head.stream,ao(l)))?!1:(yield{kind:"CaughtUp"},!0)}start(e){let[{cursors:t},{member:n,numbering:s},
{stream:o,position:i}]=[this,e,e.state.head],a=ai(this.screen)?this.screens.get(o)?.[0]?.position??ao(e):s.position(to(this.screen,e.storedMember.floor,i+1n).start),c={floor:n.floor,first:e.firstJoined,
joined:n.joined,end:ao(e)};return Aw(c,f0(t.progress(o),s),t.isResumed,a)}async*backlog(e,t,n){let[{head:s},{numbering:o}]=[e.state,e],i=(d,h)=>this.parts.reader.pages(s.stream,d,h,this.round.signal,{
isGap:!0,ofMessages:this.mode!=="Full"}),[a,c]=[t.filter(({position:d})=>d>=n),ao(e)],f=o.position((a.at(-1)?.index??s.position)+1n),l=[i(n,a[0]?.position??c),[a],i(f,c)],u=n;for(let d of l)for await(let h of d){
if(h[0]?.position!==u)return;u=o.position((h.at(-1)??h[0]).index+1n),yield h}}deliver(e,t,n,s,o){let[{stream:i,position:a},c]=[o,this.parts.user.key.public],f=v=>ys(v,c)||v.entry&&gc(v.entry)===c,l=t.
filter(v=>this.mode==="Full"||!v.isSkippable||f(v)),u=this.cursors.get(i)??wr(s),d=i0(u,e,s,a+1n,l);this.cursors.move(i,d),this.lost.delivered.set(i,d.messages);let{record:h,chain:p,breaks:m}=this.parts.
requester;Nc(h,c,this.breaks===m?p:null,l);let g=({header:v})=>v.class==="Message"||v.class==="Purge",y=new Set(l.filter(v=>c0(u,d,v.position,g(v)))),w=({isSkippable:v,entry:A})=>!v||A&&gc(A),k=l.filter(
v=>!y.has(v)&&!g(v)&&w(v));return{kind:"Commits",stream:i,commits:[...y],notices:k,end:a+1n,state:n}}remove(e){this.followed.delete(e);let t=this.cursors.progress(e);return this.cursors.move(e,t&&oi(t)),
{kind:"StreamRemoved",stream:e}}async*nextFrame(e,t){let{signal:n}=this.round,s;for(;;){let o=this.spotChecks.poll(this.followed,n);if(yield*this.tellReachable(),o===null)return{kind:"Renew"};let i=performance.
now();s??=e.next(t,()=>{this.isSilent=!0,this.wake()});let a=new Promise((f,l)=>{this.wake=()=>f(null),s?.then(u=>f({frame:u}),l)}),c=await Ir(a,o,n);if(this.spotChecks.waited(performance.now()-i),!!c)
return this.isSilent=!1,c.frame}}async*tail(e){let{directory:t,requester:n,reader:s,user:o}=this.parts,i=e.value.chain,a=c=>c&&e.value.answer.disputed.includes(c.stream);for(let c=!1;this.followed.size>
0;){let f=yield*this.nextFrame(e,c?E.idleStatusPeriodMs:E.statusPeriodMs),l=t.chain??i;if(!f&&l.current.number>i.current.number)return;if(!f)throw new Error("the server ended the tail");if(c=f.kind===
"Status",f.kind==="Renew")return;if(f.kind==="Problem")throw new Ne(f.value);if(f.kind==="Chain"&&t.learn(f.value),this.breaks!==t.breaks)return;if(f.kind==="Status"&&(yield*this.setUpstreamDown(!["Wa\
iting","Idle"].includes(f.value.kind))),f.kind==="Offers"&&(yield{kind:"Offers"}),yield*this.announce(),f.kind==="Chain"||f.kind==="Status"||f.kind==="Offers")continue;if(!e.isViaHome&&f.kind==="Tail"&&
f.statement.value.tenure<l.current.number)return;if(f.kind==="Tail"&&a(f.statement.value.heads[0]))continue;let{statement:u,commits:d,state:h}=await xw(l,this.mode,this.followed,f);if(this.breaks!==t.
breaks)return;let{stream:p}=h.head;n.ledger.record(l,u,d),n.ledger.hindsight.check(l,d);let m=(this.followed.get(p)??h).head,[g,y]=[Ae(l.current,m.position+1n),Ae(l.current,h.head.position)];this.followed.
set(p,h),s.hold({...h.head,tenure:u.value.tenure,statement:u},m,d);let w=d.find(({entry:k})=>k&&gc(k)===o.key.public);if(this.wouldSkip(p,g))return;if(w){let k=d.slice(0,d.indexOf(w)+1);yield()=>this.
deliver(this.mode,k,h,g,w),this.spotChecks.noteRemoval(of(w)),yield()=>this.remove(p)}else g<=y&&(yield()=>this.deliver(this.mode,d,h,g,{stream:p,position:y}))}}};function ao({state:r,numbering:e}){return e.
position(r.head.position+1n)}function Mw(r){return r instanceof Y?r.refusal!=="NoAccess":[fr,Pt,bt,De].some(e=>r instanceof e)}var Lf=class{state;store=null;written=null;last=Promise.resolve();next=null;constructor(e){this.state=e}persist(){return this.next??=this.last.then(async()=>{this.next=null;let e=()=>{};await this.store?.
update(t=>(t!==null&&t!==this.written&&this.state.merge(t),{text:this.written,done:e}=this.state.write(),this.written)),e()}),this.last=this.next.catch(()=>{}),this.next}};async function Rw(r,e){let t=[];for(let n of new Set(e.map(s=>s.stream))){let s=e.filter(o=>o.stream===n);t.push(...await J1(r,n,s).catch(()=>[]))}return t}async function J1({reader:r},e,t){let n=new Map(
t.map(i=>[Lt(i.entry),i])),s=Math.min(...t.map(({entry:i})=>i.deadline));for(let i=eo;;){let{page:a}=await r.read(e,{kind:"Before",end:i,count:E.slots},F());for(let{header:c}of a)n.delete(c.author);if(!a[0]||
a[0].header.time<s-E.deadlineS)break;i=a[0].position}let{member:o}=await r.read(e,Et(0),F());return o.floor===0n||o.joined_at<s-Js?[...n.values()]:[]}var Q1=16,Ei={ms:1e3,leastBytes:65536,mostBytes:983040},If=class{carrier;timeLimitMs;calls=[];unanswered=new Map;requests=new Set;windowBytes=Ei.leastBytes;constructor(e,t){this.carrier=e,this.timeLimitMs=
t}hold(e){let t={enter:null};return this.calls.push(t),e(t).finally(()=>{t.enter=()=>{},this.flush()})}submit(e,t,n){let s={enter:null};return this.calls.splice(n?this.calls.indexOf(n):this.calls.length,
0,s),new Promise((o,i)=>{let a=c=>{s.enter=c,queueMicrotask(()=>this.calls[0]?.enter&&this.flush())};e.then(c=>a(f=>o(Promise.all(c.map(l=>this.add(l,s,t,f))))),c=>a(()=>i(c)))})}add(e,t,n,s){return new Promise(
(o,i)=>{let a=se(St,e),c=Ze($i(a)),f=this.unanswered.get(c)??{name:c,entry:e,signing:n,hasLeft:!1,bytes:a.length,callers:[],since:s,metFull:!1};this.unanswered.set(c,f),f.callers.push({call:t,resolve:o,
reject:i}),f.since=s})}flush(){let e=performance.now(),t=this.calls.findIndex(({enter:l})=>!l);for(let{enter:l}of this.calls.splice(0,t<0?1/0:t))l?.(e);if(this.requests.size>=Q1)return;let n=[...this.
requests].reduce((l,{bytes:u})=>l-u,this.windowBytes),s=[],o=0,i=null,a=!1;for(let l of this.unanswered.values()){let u=s.length===0&&this.requests.size===0;if(s[0]?.metFull)break;let d=l.hasLeft&&l.signing.
isRenewable&&l.entry.entry.deadline<this.carrier.now();if(i!==null&&i!==Nr(l.entry.entry)||a&&!d||([i,a]=[Nr(l.entry.entry),d],s.length===E.entries||o+l.bytes>n&&!u))break;s.push(l),o+=l.bytes}let c=new Set(
[...this.requests].flatMap(l=>l.writes)),f=Math.min(...s.filter(l=>!c.has(l)).map(l=>l.since));f<1/0&&this.run({writes:s,bytes:o,cancel:new AbortController},f)}async run(e,t){let{signal:n}=e.cancel;this.
requests.add(e);let s=t;for(let o of new Set(e.writes.flatMap(({entry:i,hasLeft:a})=>a?[]:[i.stream])))try{await this.carrier.makeRoom(o,n,s)&&(s=this.restartLimits())}catch(i){if(n.aborted)return;let a=e.
writes.filter(({entry:c,hasLeft:f})=>!f&&c.stream===o);return this.fail(i instanceof re&&this.overdue(s)||a,i),this.end(e)}await this.send(e,s),n.aborted||this.end(e)}async send({writes:e,bytes:t,cancel:n},s){
let[o,i]=[e.filter(({callers:c})=>c.length>0),performance.now()];if(o.length===0)return;for(let c of o)c.hasLeft||([c.entry,c.hasLeft]=[c.signing.leaving(c.entry),!0]);let a=o.map(({entry:c})=>c);try{
let c=await this.carrier.send(a,n.signal,s+this.timeLimitMs-i+1),f=a.filter((d,h)=>c[h]==="DeadlinePassed"&&o[h]?.signing.isRenewable),l=f.length>0?await this.carrier.lapsed(f):[];for(let[d,h]of o.slice(
0,c.length).entries())h.entry===a[d]&&this.answer(h,c[d],l);let u=t*Ei.ms/Math.max(this.restartLimits()-i,1);this.windowBytes=Math.min(Math.max(u,Ei.leastBytes),Ei.mostBytes)}catch(c){if(n.signal.aborted)
return;if(!(c instanceof Pt||c instanceof pt))this.fail(this.overdue(s)??o,c);else if(o.length===1)this.fail(o,c);else for(let f of o)f.metFull=!0}}answer(e,t,n){let s=t==="StaleChain"&&e.signing.renewed(
e.entry);if(s)[e.entry,e.hasLeft]=[s,!1];else if(n.includes(e.entry))[e.hasLeft,e.signing.isRenewable]=[!1,!1];else for(let{resolve:o}of this.take(e))o(t)}restartLimits(){let e=performance.now();for(let t of this.
unanswered.values())t.since=e;return e}end(e){this.requests.delete(e);for(let t of this.requests)t.writes.some(({callers:n})=>n.length>0)||(t.cancel.abort(),this.requests.delete(t));this.flush()}overdue(e){
let t=performance.now()-this.timeLimitMs;return e>t?null:[...this.unanswered.values()].filter(n=>n.since<=t)}fail(e,t){let n=new Set(e.flatMap(({callers:o})=>o.map(({call:i})=>i))),s=[...this.unanswered.
values()].filter(({callers:o})=>o.every(({call:i})=>n.has(i)));for(let o of[...e,...s])for(let{reject:i}of this.take(o))i(t);this.windowBytes=Ei.leastBytes}take(e){return e.callers.length>0&&this.unanswered.
delete(e.name),e.callers.splice(0)}};var Bd=5,Cf=class{parts;repeats;outbox;writes;timing;lastTurn=Promise.resolve();constructor(e,t,n){this.parts=e,this.repeats=t,this.outbox=n;let{timeLimitMs:s}=e.user;this.timing=new io(s),this.writes=
new If({makeRoom:(o,i,a)=>e.reader.makeRoomForReceipt(o,i,a),send:(o,i,a)=>this.send(o,i,a),lapsed:o=>Rw(e,o),now:()=>e.requester.time.guess()},s)}write(e,t){_f(t);let n=Ie(dr,se(dr,t));if(n.kind==="P\
urge")return this.writes.hold(o=>this.writePurge(e,n,o));if(!Xt(n))return this.writeSigned(this.signOwn(e,n));let s=this.writes.hold(o=>this.lastTurn.then(()=>this.writeInTurn(e,n,o)));return this.lastTurn=
s.catch(()=>{}),s}purge(e,t){_f(t);let n=Ie(dr,se(dr,t));return this.writes.hold(s=>R0(this.parts,e,n.ranges).then(()=>this.writePurge(e,n,s)))}writeOnceKnown(e,t){return this.writeSigned(t.then(n=>this.
signOwn(e,n)))}writeTied(e,t,n,s){let o=async i=>{let{annex:a,salt:c}=(await this.signOwn(e,i)).entry;return this.parts.requester.signEntry(e,i,a.turn,Hm(c,t,n))};return this.writeSigned(s.then(o))}async writeInTurn(e,t,n){
t.kind==="Leave"&&await this.outbox.flush(e);for(let s=0;;s++)try{return await this.writeSigned(this.sign(e,t),n)}catch(o){if(!(o instanceof Y&&o.refusal==="WrongTurn"&&s<Bd))throw o}}async writePurge(e,t,n){
let{requester:s,reader:o}=this.parts;try{return await this.writeSigned(this.signOwn(e,t),n)}catch(i){if(!(i instanceof Y&&i.refusal==="NoSuchTarget"&&s.chain?.current.loss))throw i;await o.read(e,Et(0),
F());let a={...t,ranges:await Dc(this.parts,e,t.ranges)};if(as(a,t)||(Hc(s.record,e,t),a.ranges.length===0))throw i;return this.writeSigned(this.signOwn(e,a),n)}}async writeSigned(e,t){let{requester:n}=this.
parts,s=[],o=({stream:c,entry:f},l)=>n.signEntry(c,f.content,l,f.salt),i={isRenewable:!0,leaving(c){return s[0]=n.isStale(c)?o(c,c.entry.annex.turn):c,s[0]},renewed(c){let[f,l]=[Nr(c.entry),n.chain?.epoch??
null];return f===null||f===l?null:o(c,l)}},[a="Misplaced"]=await this.verdicts(this.writes.submit(e.then(c=>[c]),i,t),s);if(typeof a=="string")throw Tr(s[0],a);return a}signOwn(e,t){let n=this.parts.requester.
record.all().some(s=>s.kind==="Removal"&&s.addressed&&!s.isMoot);return this.sign(e,t,n&&Ec(t))}async sign(e,t,n=!1){_f(t),se(S,e);let{requester:s,reader:o}=this.parts;if(Yt(t)){let{state:c}=await o.read(
e,Et(0),F());return s.signEntry(e,t,null,Qs(pc(c.tip.tree.size),t,s.deadline()))}let i=c=>Xt(t)?s.learnTime(c):o.probe(c);if(s.time.isKnown||await this.timing.untilDone(()=>s.time.isKnown?null:i,F()),
!Xt(t))return s.signEntry(e,t,n?s.chain?.epoch??null:null);let a=await s.turnFor(e,t);return s.signEntry(e,t,typeof a=="number"?a:Zo)}async submit(e){if(e.length<1||e.length>E.entries)throw new RangeError(
`submit 1 to ${E.entries} entries`);for(let t of e)_f(t.entry.content),se(St,t);return this.verdicts(this.writes.submit(Promise.resolve(e),{isRenewable:!1,leaving:t=>t,renewed:()=>null}),e)}async verdicts(e,t){
let n=await e.catch(s=>{let o=[re,Ut,fr,Pt,bt,pt].some(i=>s instanceof i);throw t.length>0&&o&&s instanceof Error?new Rt(t,s):s});for(let s of n)typeof s!="string"&&this.parts.spotChecks?.noteReceipt(
{...s,position:fe(s.position)});return n}async send(e,t,n){let{requester:s,keeper:o}=this.parts,i=e.filter(({entry:c})=>c.author===s.userKey);i.some(({entry:c})=>Sc(c.content))&&(await this.repeats.reviveRemovals(),
await this.repeats.restoreRemovals());let a=i.filter(c=>p0(s.record,c,ci(this.parts,c.stream)));return s.record.trim(),a.length>0&&o.store&&await o.persist().catch(()=>{}),s.submit(e,{signal:t,limitMs:n},
!0)}async endLateLeaves({group:e,invites:t}){let{requester:n,reader:s}=this.parts;for(let o of n.record.all()){let{stream:i,addressed:a,unanswered:c}=o;if(!(i===e||t.some(([h])=>h===i))||c===null||a?.
entry.content.kind!=="Leave")continue;let{streams:l,statement:u}=await s.probe(F()),d=u.value.time<=a.entry.deadline&&l.find(({state:h})=>h.head.stream===i);if(d&&i===e)await this.write(e,{kind:"SetHo\
me",value:d.member.profile.home}).catch(h=>{if(!(h instanceof cr))throw h});else if(d){let[h]=await this.submit([a]);if(typeof h=="string"&&!Ac(h))throw Tr(a,h)}n.record.change(o,gr(o))}}};function _f(r){
if(!js(r))throw new RangeError("the content is beyond the protocol's limits")}var xr=class r extends yf{id;parts;outbox;writer;repeats;rival=null;markers=[];onActed=new Set;constructor(e,t,n,s={tenure:0}){super(),this.id=t,se(S,t);for(let p of n)se(We,p);let o=new Vs(e,t,p=>Wu(
this.parts,p).length>0);o.expect(0,n),o.want(s);let i=new Af(e,o,(p,m)=>a.askTime(p,m)),a=new hf(e,o,i),c=new ro,f=()=>{let p=a.record.all(),m=!o.hasChangedBranch&&this.rival;return{text:m?ud({...m,record:a.
record.saved(),markers:this.markers}):this.saveHandled(),done:()=>a.record.noteStored(p)}},l=new Lf({merge:p=>this.merge(p),write:f}),u=p=>{for(let m of this.onActed)m(p)};a.receipted=u;let d=()=>{this.
outbox.hasten(),u()};this.parts={user:e,directory:o,requester:a,reader:new vf(a,c),cursors:c,keeper:l,reached:d,hastenOutbox:()=>this.outbox.hasten()};let h=new qc(this.parts);this.repeats=new kf(this.
parts,h),this.outbox=new Wc(this.parts,h,this.repeats),this.writer=new Cf(this.parts,this.repeats,this.outbox),o.crossed=(p,m)=>{this.parts.reader.crossLoss(p,m),this.outbox.hasten()}}static restore(e,t){
let n=dd(t),s=new r(e,n.group,n.hints),{directory:o,reader:i,cursors:a}=s.parts;n.chain.records.length>0&&o.learn(n.chain);for(let[c,f]of n.silences)o.silences.set(c,f);return i.restore(n),s.parts.requester.
losses.merge(null,n.losses),a.merge(n),s.parts.requester.record.merge(n.record),s.markers=n.markers,s}save(){return this.parts.cursors.confirm(),this.saveHandled()}keepIn(e){this.parts.keeper.store=e,
this.outbox.wake()}handOn(e){this.outbox.handOn(e.outbox),e.parts.requester.record.merge(this.parts.requester.record.saved()),e.parts.keeper.store=this.parts.keeper.store}withdrawTexts(e){v0(this.parts.
requester.record,e)}persist(){return this.parts.cursors.confirm(),this.parts.keeper.persist()}aside(){let{user:e,keeper:t,requester:n}=this.parts;return{copy:()=>r.restore(e,this.saveHandled()),persist:()=>t.
persist(),fates:n.fates}}saveHandled(){let{directory:e,reader:t,cursors:n}=this.parts;return ud({group:this.id,chain:e.known,hints:e.savedHints,silences:[...e.silences],...t.saved(),...n.saved(),losses:this.
parts.requester.losses.saved(),record:this.parts.requester.record.saved(),markers:this.markers})}merge(e){let t=dd(e);if(t.group!==this.id)throw new RangeError("that is another group's saved state");this.
parts.requester.record.merge(t.record),this.outbox.start(),this.markers=Gr(this.markers,t.markers),this.rival=null;try{t.chain.records.length>0&&this.parts.directory.learn(t.chain)}catch(i){if(i instanceof
Zr&&(this.rival=t),i instanceof Zr||i instanceof Rr)return;throw i}let[{chain:n},{losses:s}]=[this,this.parts.requester],o=n?.tenures.findLast(({record:i})=>n.hashes.indexOf(i)<t.chain.records.length);
this.parts.cursors.merge(t,s.merge(n,t.losses)),n&&o&&!n.continues(o.record)?s.setAside(n,[...t.heads,...t.receipts]):this.parts.reader.merge(t)}get chain(){return this.parts.directory.chain}get card(){
return this.parts.directory.card}get evidence(){return this.parts.directory.evidence??this.parts.requester.ledger.proof?.evidence??null}async locate(e){return(e&&await this.reachTenureOf(e,n=>n.locate()))??
this.parts.directory.locate()}async join(e,t={}){await this.reachTenureOf(e,o=>o.parts.reader.probe(t.signal??F()),!0),await this.writer.endLateLeaves(e);let{user:n}=this.parts,s=e.invites.map(([o,i])=>{
let a=new Ot(i),c=a.sign(b.admission({group:this.id,stream:o,user:n.key.public})),f=o===this.id?{name:n.name,home:n.home?.server??null}:{name:"",home:null};return this.parts.requester.signEntry(o,{kind:"\
Join",invite:a.public,proof:c,profile:f},0)});return this.follow(t,s)}resume(e={}){return this.follow(e,[])}markDeliveredRead(){let{cursors:e}=this.parts.cursors.saved(),t=e.map(([n,{messages:s}])=>({
stream:Xn(n),next:s,time:0}));this.markers=Gr(this.markers,t)}clearCursors(){this.parts.cursors.clear()}snapshot(){return this.parts.reader.probe(F())}read(e,t){return this.parts.reader.read(e,t,F())}pages(e,t=0n,n=2n**
53n){return this.parts.reader.pages(e,t,n,F())}async*messages(e,t=0n,n=2n**53n){for await(let s of this.parts.reader.pages(e,t,n,F(),{ofMessages:!0})){let o=s.filter(({isSkippable:i})=>!i);o.length>0&&
(yield o)}}async members(e,t){for(let n of t)se(C,n);return this.parts.reader.members(e,t,F())}async*list(e,t){for await(let{rows:n,numbering:s}of this.parts.reader.list(e,t,F()))for(let[o,i]of n)yield[
o,Am[t](i,s)]}async own(e,t){let{value:n,hangUp:s}=await this.parts.requester.ask({kind:"Own",stream:e,from:t},Wm,{signal:F()});return s(),n.answer.own}offers(){return this.parts.reader.offers(F())}lost(){
return this.parts.requester.fates.lost()}repeat(e){return this.repeats.repeat(e)}dismiss(e){this.repeats.dismiss(e)}announceKeys(e=!0){return U0(this.parts,this,e)}async laterKey(e){return(await this.
parts.requester.presentKey({signal:F(),limitMs:e})).later}sendText(e,t){return this.write(e,{kind:"Message",content_type:"text/plain",body:br(t)})}async write(e,t){return this.writer.write(e,t)}sign(e,t){
return this.writer.sign(e,t)}submit(e){return this.writer.submit(e)}async reachTenureOf(e,t,n=!1){if(e.group!==this.id)throw new RangeError("the invite is for another group");let{user:s,directory:o}=this.
parts,i;if(!o.follows(e)){let a=new r(s,this.id,[...e.hints,...o.hints]);o.chain&&a.parts.directory.take(o.chain,o.card),a.parts.directory.want(e),i=await t(a),ti(this.parts,a.parts.directory.known,n)}
return o.expect(0,e.hints),i}async follow(e,t){let n=new Tf(this.parts,e),s=async o=>{let i=await n.open(o);return w0(this.parts.requester.record,i.value.chain,o,i.value.answer),i};try{let o=t,i=await s(
o);for(let f=0;f<Bd;f++){let{refusals:l,statement:u}=i.value.answer,d=o.map((h,p)=>{let m=oo(l[p]??null)?h.entry.annex.turn:ia(u.value.verdicts[p]);return m===null?h:this.parts.requester.signEntry(h.stream,
h.entry.content,m)});if(d.every((h,p)=>h===o[p]))break;o=d,i=await s(o)}let{streams:a,refusals:c}=i.value.answer;if(a.length===0&&(o[0]||!n.lost.hasUntold(i.value.chain)))throw o[0]&&c[0]?Tr(o[0],c[0]):
new Y("NoAccess");return await P0(this.parts,i.value.answer),n.session(i)}catch(o){throw n.close(),o}}};async function Tw(r,e){let t=new xr(r,e.group,e.hints,e),n=()=>{let f=new Vs(r,e.group);return f.expect(0,e.hints),f.want(e),f},s=async f=>{let[l,u,{server:d,addresses:h}]=[n(),performance.now(),f],p=await l.
askOnce(f);l.chain&&!t.chain?.rival(l.known)&&t.learn(l.known);let m=l.usable?.current??Jn(p);return{server:d,addresses:h,isHome:f===r.home,elapsedMs:performance.now()-u,tenure:m}},o=n().searchLinks().
filter(({addresses:f})=>`${f}`!=`${r.home?.addresses}`),i=await Promise.all([...r.home?[r.home]:[],...o].map(s)),a=i.map(({tenure:f})=>f).filter(f=>f instanceof Error),c=a.length<i.length?await t.time().
catch(f=>f):Jn(a);return{sources:i,chain:t.chain,authority:c}}var ek=6e4,tk=4,rk=500,Bf=class{kind;limit;way;state="Due";at=0;heldAt=1/0;leaveAt=1/0;isHomeUnwell=!1;silentAt=1/0;isLost=!1;barred=new Set;hope=0;refusals=0;began;earned=0;grace=0;constructor(e,t,n,s,o){
this.kind=t,this.limit=n,this.way=s,this.began=e.now,this.turn(e,s,o)}get deadline(){return this.state==="Open"?1/0:this.began+this.limit+this.earned}get pauseMax(){return Math.min(En,Math.floor(this.
limit/2))}turn(e,t,n=e.now){[this.way,this.state,this.at,this.hope,this.silentAt,this.isLost]=[t,"Due",n,n,1/0,!1];let s=i=>Math.floor(Math.min(Math.max(this.deadline-e.now,0),ek)*i/100);this.grace=t===
"Home"?Math.min(s(20),tc):0;let o=this.kind==="Gap"?0:this.grace;this.limit<1/0?this.heldAt=e.after([s(60),s(70)])-o:this.heldAt=t==="Home"?e.after(ec):1/0,[this.leaveAt,this.isHomeUnwell]=[1/0,!1]}giveGrace(e){
let t=Math.max(this.deadline-e.now-Lr(0),0);this.heldAt=1/0,this.leaveAt===1/0&&(this.leaveAt=e.now+(this.isHomeUnwell?0:Math.min(t,this.grace)))}hear(e,t){let n=this.limit<1/0?Math.min(Math.floor(t/tk),
this.limit-this.earned):0;this.leaveAt+=n,this.earned+n>=rk&&this.kind!=="Gap"&&this.heldAt>e&&this.heldAt<1/0&&([this.heldAt,this.grace]=[this.heldAt+this.grace,0]),(this.way==="Direct"||this.heldAt>
e)&&(this.heldAt+=n),[this.earned,this.silentAt]=[this.earned+n,1/0],this.isLost&&=this.way==="Home"}fallSilent(e){this.silentAt===1/0&&(this.silentAt=e.after([0,this.way==="Home"?Go.request:0]))}isDoubted(e){
return e.hasCome(this.silentAt)||e.hasCome(this.heldAt)}isStuck(e){return this.way==="Direct"&&(this.isLost||this.isDoubted(e))}};var nk=[6e5,66e4],Ai={brief:1e3,free:3,most:1e4};function Nf(r,e,t){return{until:r.after(e),cause:t}}function Nd(r,e){return e==="Home"?r?.cause==="Delay"?null:r:typeof r?.cause=="object"?{...r,cause:"\
Fault"}:r}var Hf=class{requests=new Map;isLocated=!1;detour=null;failures=0;streak={count:0,began:0};errand=null;search={source:0,rounds:0,due:0,hasHope:!1};probes={failed:0,silentDue:0,heldDue:0};vouched={
count:0,due:0};wantsCheck=!1;checkedAt=0;homeMayHelp=!1;isStuck=!1;isConnected=!1;get all(){return[...this.requests.values()]}answered(e,t,n){[t.way,t.state,t.at,t.isLost]=[n,"Open",e.now,!1],[t.heldAt,
t.silentAt,t.leaveAt,this.failures]=[1/0,1/0,1/0,0],n==="Home"&&([this.probes,this.vouched.count]=[{failed:0,silentDue:0,heldDue:0},0]),this.all.some(({isLost:s})=>s)||this.restartSearch(e)}fail(e,t,n,s){
let{way:o,state:i,at:a,pauseMax:c}=n,f=e.now;typeof s=="object"?f=e.afterBackoff(++n.refusals,c)+Math.min(s.Busy,En):s==="Declined"||s==="Lied"?n.barred.add(o):s==="Disowned"?n.barred.add("Home").add(
"Direct"):f=e.afterBackoff(++this.failures,c),[n.state,n.at,n.silentAt]=["Due",f,1/0],typeof s=="object"||s==="Unavailable"?n.hope=f:o==="Direct"&&(n.isLost=!0),o==="Home"&&s==="Unavailable"&&(n.heldAt<
1/0&&(n.heldAt=Math.min(n.heldAt,e.after(ec))),n.isHomeUnwell=!0);let l=s==="Behind"||s==="CutOff"||s==="Declined"?Qn:null;if(s==="Lied"&&(l=nk),i==="Open"){this.requests.delete(t);let{count:u,began:d}=this.
streak,h=u>0&&e.now<a+Ai.brief;this.streak=h?{count:u+1,began:d}:{count:1,began:e.now},h&&u>=Ai.free&&e.now>d+Ai.most&&(l??=Qn)}o==="Home"&&l&&(this.detour=Nf(e,l,s==="CutOff"?e:"Fault"))}relocate(e,t){
for(let n of this.all)n.state!=="Open"&&(n.barred.delete("Direct"),n.way==="Direct"?n.turn(e,"Direct"):n.isLost&&n.silentAt===1/0&&([n.state,n.at]=["Due",e.now]),n.isLost=!1);this.errand==="Search"&&(this.
probes={failed:0,silentDue:0,heldDue:0}),[this.isLocated,this.failures]=[t,0],this.restartSearch(e)}restartSearch(e){this.errand==="Search"&&this.cancel(e),this.search={source:0,rounds:0,due:0,hasHope:!1}}probeAnswered(e){
[this.probes.failed,this.probes.heldDue]=[0,e.now+tc];for(let t of this.all)t.way==="Home"&&e.hasCome(t.heldAt)&&t.giveGrace(e)}probeFailed(e){let t=this.probes.failed+1;this.probes={failed:t,silentDue:e.
afterBackoff(t),heldDue:e.after(Cu)};for(let n of this.all)n.isDoubted(e)&&(n.isLost=!0)}searched(e,t,n){let{search:s}=this;if(s.hasHope||=t==="Waiting"||t==="Silent",s.source=n?0:s.source+1,!n)return;
let o=500<<Math.min(s.rounds++,5);s.due=this.isLocated?e.after([o,2*o]):e.afterBackoff(s.rounds);for(let i of this.all)i.isLost&&=i.way==="Direct",i.kind==="Direct"&&!this.isLocated&&(i.kind="Plain")}doubts(e){
let t=this.all.filter(({way:s})=>s==="Home"),n=s=>t.filter(o=>e.hasCome(o[s])).length>0;return{isSilent:n("silentAt"),isHeld:n("heldAt")}}send(e,t,n){let s=this.all.reduce((a,{leaveAt:c})=>Math.min(a,
c),1/0);e.hasCome(s)&&(this.detour??=Nf(e,Qn,"Delay"));let o=this.detour??n,i=t&&!o?"Home":"Direct";this.isStuck=!1;for(let[a,c]of this.requests){if(e.hasCome(c.deadline)?this.end(e,a,"Fail"):c.state===
"Open"&&c.way!==i&&this.end(e,a,"Reopen"),c.state==="Open"||!this.requests.has(a))continue;c.kind==="Direct"&&this.isLocated&&c.isStuck(e)&&(c.kind="Plain");let f=c.kind==="Direct"||c.barred.has("Home")?
"Direct":i;if(f!==c.way&&c.turn(e,f),c.state==="Due"){let l=c.kind==="Reopen"?Go.tail:Go.request,u=typeof o?.cause=="object"?o.cause.now+Nu(l,o.cause.random):0,d=f==="Direct"&&(!this.isLocated||c.barred.
has(f)),h=e.hasCome(u);c.hope=Math.max(c.hope,u),c.isLost||=d&&h,!d&&h&&e.hasCome(c.at)&&(c.state="Sent",this.isConnected||=f==="Direct",e.decide({type:"Send",request:a,way:f}))}c.isStuck(e)&&(this.isStuck=
!0)}}runErrands(e){let{isSilent:t,isHeld:n}=this.doubts(e),{probes:s,search:o}=this,i=!this.errand&&(t&&e.hasCome(s.silentDue)||n&&e.hasCome(s.heldDue));i&&!this.isLocated&&this.probeFailed(e);let a=this.
isStuck||this.all.some(({isLost:c})=>c);this.errand&&!(this.errand==="Search"?a:t||n)&&this.cancel(e),a||(o.source=0),!this.errand&&a&&e.hasCome(o.due)?(o.source===0&&([o.hasHope,this.wantsCheck]=[!1,
!0]),this.errand="Search",e.decide({type:"Search",source:o.source,limit:Lr(o.rounds)})):i&&this.isLocated&&(n&&(s.heldDue=e.after(Cu)),[this.errand,this.isConnected]=["Probe",!0],e.decide({type:"Probe",
limit:Lr(s.failed)}))}giveUp(e,t,n){if(!(this.errand||this.search.hasHope))for(let[s,{way:o,isLost:i,state:a,barred:c,hope:f}]of this.requests)o!=="Direct"||!i||a==="Sent"||n&&!c.has("Home")||(c.has("\
Direct")||e.hasCome(f+t))&&this.end(e,s,"Fail")}hangUp(e){!this.isConnected||this.errand==="Probe"||this.all.some(({way:t})=>t==="Direct")||(this.isConnected=!1,e.decide({type:"Close",way:"Direct"}))}end(e,t,n){
this.requests.delete(t),e.decide({type:n,request:t})}cancel(e){this.errand=null,e.decide({type:"Cancel"})}};var sk=1e3,Pf=class{hasHome;outageLimit;routes=new Map;away=null;checking=null;checkDue={wanted:0,regular:0};constructor(e,t){this.hasHome=e,this.outageLimit=t}handle(e,t,n,s){let o=new Qa(e,t,n),i=![
...this.routes.values()].some(c=>this.isAway(c));(s.type==="Begin"||s.type==="Moved")&&!this.routes.has(n)&&(this.routes=new Map([...this.routes.set(n,new Hf)].sort(([c],[f])=>c-f)));let a=this.routes.
get(n);return a&&this.take(o,a,s),i&&this.putOffCheck(o),o.wake=1/0,this.settle(o),o}deadlineOf(e,t){return this.routes.get(e)?.requests.get(t)?.deadline??0}isAtHome(e){return this.hasHome&&!this.away&&
!this.routes.get(e)?.detour}isAway(e){return(this.away??e.detour)!==null}begin(e,t,{request:n,kind:s,limit:o}){let i=l=>l&&s!=="Reopen"&&e.now>=l.until;i(this.away)&&[...this.routes.values()].every(l=>l.
requests.size===0)&&(this.away=null),i(t.detour)&&t.requests.size===0&&(t.detour=null);let a=t.streak.count-Ai.free,c=s==="Reopen"&&a>0?e.afterBackoff(a):e.now,f=this.hasHome&&!this.isAway(t)&&s!=="Di\
rect"?"Home":"Direct";t.requests.set(n,new Bf(e,s,o??1/0,f,c)),t.wantsCheck||=s!=="Reopen"}called(e,t,{request:n,way:s,news:o}){let i=t.requests.get(n);if(o==="Answered")i&&t.answered(e,i,s),[t.detour,
this.away]=[Nd(t.detour,s),Nd(this.away,s)];else{if(i?.way!==s||i.state==="Due")return;o==="Silent"?i.fallSilent(e):"Heard"in o?i.hear(e.now,o.Heard):(t.fail(e,n,i,o.Failed),s==="Home"&&o.Failed==="Un\
reachable"&&this.leave(e,e))}}take(e,t,n){n.type==="Begin"?this.begin(e,t,n):n.type==="Call"?this.called(e,t,n):n.type==="End"?t.requests.delete(n.request):n.type==="Moved"?t.relocate(e,n.is_located):
n.type==="Hinted"?t.restartSearch(e):n.type==="Mended"?t.detour=null:n.type==="Checked"&&this.checking===e.group?this.checked(e,t,n.outcome):n.type==="Challenged"&&t.isLocated&&e.now>=t.vouched.due?(t.
vouched.due=e.now+(1e3<<Math.min(t.vouched.count++,6)),e.decide({type:"Vouch"})):n.type==="Probed"&&t.errand==="Probe"?(t.errand=null,n.outcome!=="Answered"?t.probeFailed(e):t.doubts(e).isSilent?this.
leave(e,"Delay"):t.probeAnswered(e)):n.type==="Searched"&&t.errand==="Search"?(t.errand=null,t.searched(e,n.outcome,n.is_last)):n.type==="Forget"&&(t.requests.clear(),t.runErrands(e),this.hasHome&&t.hangUp(
e),this.routes.delete(e.group),this.checking===e.group&&(this.checking=null))}checked(e,t,n){this.checking=null,this.putOffCheck(e),t.homeMayHelp=n==="Waiting"||n==="Silent";let s=o=>o&&!t.isStuck&&e.
now<o.until?o:null;n==="Answered"?([this.away,t.detour]=[s(this.away),s(t.detour)],this.checkDue.regular=Math.min(this.checkDue.regular,(this.away??t.detour)?.until??1/0)):n==="Waiting"?this.away=t.isStuck?
null:this.away:this.away&&e.decide({type:"Close",way:"Home"})}putOffCheck(e){this.checkDue={wanted:e.now+sk,regular:e.after(Qn)}}leave(e,t){this.away=Nf(e,Qn,t),e.decide({type:"Close",way:"Home"})}settle(e){
for(let[t,n]of this.routes){e.group=t,n.send(e,this.hasHome,this.away),n.runErrands(e);let s=this.isAway(n);n.wantsCheck&&=s,n.giveUp(e,this.outageLimit,n.wantsCheck||this.checking===t||s&&n.homeMayHelp),
this.hasHome&&!s&&n.hangUp(e)}this.checking===null&&this.check(e)}check(e){let[t]=[...this.routes].filter(([,o])=>this.isAway(o)&&(o.wantsCheck||o.requests.size>0)).sort(([,o],[,i])=>Number(i.wantsCheck)-
Number(o.wantsCheck)||o.checkedAt-i.checkedAt);if(!t)return;let[n,s]=t;e.hasCome(s.wantsCheck?this.checkDue.wanted:this.checkDue.regular)&&([s.wantsCheck,s.checkedAt,this.checking,e.group]=[!1,e.now,n,
n],e.decide({type:"Check",limit:Lr(s.search.rounds)}))}};var Uf=class{home;router;groups=new Map;held=new Map;dropped=new FinalizationRegistry(e=>{this.groups.delete(e),this.tell(e,{type:"Forget"})});lastId=0;events=[];timer;constructor(e,t){this.home=e,this.
router=new Pf(e!==null,t)}add(e){return this.groups.set(++this.lastId,new WeakRef(e)),this.dropped.register(e,this.lastId),this.lastId}hold(e){return this.held.set(++this.lastId,e),this.lastId}release(e){
this.held.delete(e)}timeLeftMs(e,t){return this.router.deadlineOf(e,t)-Math.floor(performance.now())}isAtHome(e){return this.router.isAtHome(e)}tellAll(e){for(let t of this.groups.keys())this.tell(t,e)}tell(e,t){
if(!(this.events.push([e,t])>1))for(let n=this.events[0];n;this.events.shift(),n=this.events[0]){let s=Math.floor(performance.now()),{decisions:o,wake:i}=this.router.handle(s,Math.floor(Math.random()*
65536),...n);clearTimeout(this.timer),i<1/0&&(this.timer=setTimeout(()=>this.tell(0,{type:"Tick"}),Math.min(i-s,Hu))),o.sort(([,a],[,c])=>+(a.type==="Close")-+(c.type==="Close"));for(let[a,c]of o)c.type===
"Close"&&c.way==="Home"?this.home?.disconnect():this.groups.get(a)?.deref()?.act(c)}}};function Lw({key:r},e,t){se(bo,t);let n=Ku(Bt(16),t);return r.first.signed(b.charter,{version:Iu,owner:r.public,server:e,salt:n})}async function Iw({links:r,timeLimitMs:e},t,n){let s=r.to(t.server,[t]),
{value:o}=await lt(s,{kind:"Found",value:n},"Chain",e),[i]=o.records;return x(i?.kind==="Genesis","Shape"),x(b.charter(i.charter.value)===b.charter(n.value),"OtherRequest"),{id:b.record(i),part:o}}function _w(r,e,t,n){return{start:r.position(kt(r.index(e),t+1n)),end:r.position(n)}}function Cw(r){return kt(os(r.messages)-BigInt(r.class==="Message"),0n)}function Bw(r,e,{start:t,end:n},s){return Math.
max(Number(r)-e.filter(o=>t<=o&&o<n&&s.has(o)).length,0)}var ok=6e4,Df=class{group;board;problem=null;streams=new Map;copy;round=new AbortController;counting=Promise.resolve();wake=()=>{};acted=e=>{this.wake(),e&&this.recount([e])};constructor(e,t){this.group=
e,this.board=t,this.copy=e.aside().copy()}async run(){let{board:e,copy:t,group:n}=this;n.onActed.add(this.acted);for(let s=1;!e.signal.aborted;s++){this.round=new AbortController,t.clearCursors();let o=new Promise(
f=>{this.wake=f}),i=AbortSignal.any([e.signal,this.round.signal]),a=await this.follow(i).catch(f=>this.round.abort(f));this.problem=this.round.signal.reason??null,this.round.signal.aborted||this.drop(
[...this.streams.keys()]);let c=AbortSignal.any([e.signal]);await(a===!1?Ir(o,ok,c).catch(()=>{}):rc(s,c))}n.onActed.delete(this.acted)}async follow(e){let t=await this.copy.resume({mode:"Heads",screen:0,
signal:e}).catch(n=>{if(!(n instanceof Y&&n.refusal==="NoAccess"))throw n});for await(let n of t??[]){if(n.kind==="Reconnecting"&&(this.problem=n.cause),n.kind==="StreamRemoved"&&this.drop([n.stream]),
n.kind==="Snapshot"){let o=new Map(n.snapshot.streams.map(i=>[i.state.head.stream,i]));this.drop([...this.streams.keys()].filter(i=>!o.has(i)));for(let[i,a]of o)this.streams.set(i,{view:a,state:a.state,
base:this.streams.get(i)?.base});this.problem=null,await this.recount()}let s=n.kind==="Commits"&&this.streams.get(n.stream);s&&(s.state=n.state,await this.recount([n.stream]))}return t!==void 0}recount(e=[
...this.streams.keys()]){let{round:t}=this,n=async()=>{for(let s of e)await this.count(s)};return this.counting=this.counting.then(n).catch(s=>t.abort(s)),this.counting}async count(e){let[{group:t,board:n},
s]=[this,this.streams.get(e)];if(!s||n.signal.aborted)return;let o=v=>v.stream===Xn(e),[i,a]=[t.markers.find(o)?.next??0n,n.held().find(o)];a&&a.next>i&&(t.markers=Gr(t.markers,[a]));let[{numbering:c,
storedMember:f},{tip:l,settings:u}]=[s.view,s.state],{start:d,end:h}=_w(c,kt(i,a?.next??0n),f.joined,l.tree.size),p=os(l.messages),g=(d>=h?p:s.base?.[0]===d?s.base[1]:null)??await this.messagesBefore(
e,d)??p;s.base=d<=h?[d,g]:void 0;let y=t.aside().fates.messagesIn(e,d,h),w=y.filter(({position:v})=>c.has(v)),k=Bw(p-g,y.map(v=>v.position),{start:d,end:h},c);if(k===0&&w.length>0){let v=w.map(({position:A,
time:R})=>({stream:Xn(e),next:A+1n,time:R}));t.markers=Gr(t.markers,v),n.marked()}this.streams.has(e)&&n.tell({group:t.id,stream:e,name:u.name,count:k})}async messagesBefore(e,t){let n=(await this.copy.
read(e,{kind:"From",start:t,count:1})).page[0]?.header;return n&&Cw(n)}drop(e){for(let t of e){let n=this.streams.get(t)?.state.settings.name;this.streams.delete(t),n!==void 0&&this.board.tell({group:this.
group.id,stream:t,name:n,count:null})}}};var ik=15e3,ak=4,Ff=class{user;groups;closed=new AbortController;counters;counts=new Map;untold=new Map;wake=()=>{};held={version:0n,tag:0n,markers:[]};marks={made:1,synced:0};syncing=Promise.resolve();constructor(e,t){
this.user=e,this.groups=t;let n=()=>this.marks.made++,s={signal:this.closed.signal,held:()=>this.held.markers,marked:n,tell:this.tell.bind(this)};this.counters=new Map(t.map(o=>[o.id,new Df(o,s)])),this.
keepInSync();for(let o of this.counters.values())o.run()}async*[Symbol.asyncIterator](){try{for(;!this.closed.signal.aborted;){let[e]=this.untold.values();e&&this.untold.delete(e.stream)?yield e:await new Promise(
t=>{this.wake=t})}}finally{this.close()}}markRead(e,t){let n=this.counters.get(e);if(!n)throw new RangeError("that group is not in this inbox");let s={stream:Xn(t.stream),next:t.position+1n,time:t.header.
time};n.group.markers=Gr(n.group.markers,[s]),this.marks.made++,n.recount([t.stream])}sync(){let e=this.syncing.then(async()=>{let{made:t,synced:n}=this.marks;for(let s of t>n?this.groups:[])await s.aside().
persist();for(let s=1;!await this.exchange();s++)if(s===ak)return;this.marks.synced=t});return this.syncing=e.catch(()=>{}),e}problem(e){return this.counters.get(e)?.problem??null}close(){this.closed.
abort();for(let e of this.counters.values())e.wake();this.wake()}async keepInSync(){for(let{signal:e}=this.closed;!e.aborted;await Tt(ik,e).catch(()=>{}))(this.marks.made>this.marks.synced||[...this.counts.
values()].some(({count:n})=>n))&&await this.sync().catch(()=>{})}async exchange(){let{key:e,home:t,timeLimitMs:n}=this.user,[s,o]=[e.vault([]),this.groups.flatMap(({markers:d})=>d)];if(!t||!s)return!0;
let[{version:i,tag:a},c]=[this.held,yu(this.held.markers,o)],f=c?{version:i+1n,bytes:e.sealMarkers(c)}:{version:a,bytes:new Uint8Array},l=e.signed(b.deposit,{home:t.server,vault:{...s,notes:[],markers:f}}),
{value:u}=await lt(t,{kind:"Deposit",value:l},"Markers",n);if(u.version===0n&&a!==0n||u.bytes.length>0){let d=u.bytes.length<8?0n:Ie(_,u.bytes.slice(-8));this.held={version:u.version,tag:d,markers:e.openMarkers(
u.bytes)},await Promise.all([...this.counters.values()].map(h=>h.recount()))}return!yu(this.held.markers,o)}tell(e){let t=this.counts.get(e.stream);t?.count===e.count&&t.name===e.name||(e.count===null?
this.counts.delete(e.stream):this.counts.set(e.stream,e),this.untold.set(e.stream,e),this.wake())}};async function Oi(r,e,t){let n=async i=>{let a=await Nw(r,e,i);return t?(await jf(r,i,[],[]).catch(c=>{if(!(Qe(c,"Full")||c instanceof bt))throw c}),Nw(r,e,i)):a},s=i=>n(i.link).then(a=>({...i,held:a,
error:null}),a=>({...i,held:null,error:a})),o=({link:i})=>`${i.server}@${i.addresses}`;for(let i=[];;){let a=i.flatMap(({held:d})=>d?.notes??[]),f=[...r.formerHomes,...a.flatMap(d=>d.kind==="Home"?[d.
value]:[])].filter(Gt).map(d=>({hint:d,link:r.links.to(d.server,[d])}));r.home&&f.unshift({link:r.home,hint:r.homeHint});let l=d=>!i.some(h=>h.held?h.link.server===d.link.server:o(h)===o(d)),u=[...new Map(
f.filter(l).map(d=>[o(d),d])).values()];if(u.length===0||i.length===E.vaultHomes)return ck(i,a,u.length>0);i.push(...await Promise.all(u.slice(0,E.vaultHomes-i.length).map(s)))}}function ck(r,e,t){let n=new Map;
for(let o of r)(o.held||!n.has(o.link.server))&&n.set(o.link.server,o);let[s=null]=r.flatMap(({held:o})=>o?.keyring??[]).sort((o,i)=>i.keys.number-o.keys.number);return{homes:[...n.values()],notes:e,latest:s,
hasMore:t}}async function Nw({timeLimitMs:r},e,t){let n=e.recovery(),s=n.signed(b.recall,{home:t.server,recovery:n.public});try{let o=(await lt(t,{kind:"Recall",value:s},"Vault",r)).value,i=Ht.restore(
e,o);return{vault:o,keyring:i,notes:i.open(o)}}catch(o){throw Qe(o,"NotRegistered")?new Je("NoAccount"):o}}async function qf(r,e,t){r.home&&await jf(r,r.home,[...r.formerHomes.map(co),...e],t)}function jf(r,e,t,n){
return Pw(r,e,{notes:t,named:n,hasGap:r.mayLackGroups},s=>({kind:"Deposit",value:r.key.signed(b.deposit,{home:e.server,vault:s})}))}function Hw(r,e,t,n,s){return Pw(r,t,s,o=>({kind:"Relist",value:e.recovery().
signed(b.relisting,{home:t.server,over:b.vaultList(n),vault:o})}))}async function Pw(r,e,t,n){let[{key:s},o]=[r,r.key.vault(t.notes)];if(!o)return;let[i,a]=[o.notes.length<=E.vaultNotes,s.credential&&
r.home],c={...o,notes:o.notes.slice(0,E.vaultNotes),groups:t.named.slice(0,E.vaultNotes),gap:t.hasGap||!i?{kind:"Unlisted"}:null,residence:a&&s.sign(b.residence({user:s.public,home:a.server}))};if(await lt(
e,n(c),"Done",r.timeLimitMs).catch(f=>{throw Qe(f,"NotAllowed")?new Je("Outdated"):f}),!i)throw new Je("PartialList")}async function Uw({key:r,home:e,timeLimitMs:t},n){if(!e)throw new RangeError("the \
client has no home");for(let s of r.phrase?[r.phrase.recovery(),r.first]:[r.first]){let o=i=>s.signed(b.unregistration,{user:r.public,home:e.server,handle:n,place:i});try{return await jc(e,i=>({kind:"\
Unregister",value:o(i)}),t)}catch(i){if(!Qe(i,"NotAllowed"))throw i}}throw new Je(r.phrase?"Outdated":"NeedsPhrase")}function Dw(r){return se(We,r).length<=E.noteBytes/2}function co(r){return r.addresses.
length<=1||Dw(r)?{kind:"Home",value:r}:co({...r,addresses:r.addresses.slice(0,-1)})}function Mi({id:r,card:e}){let t=(e?[e.value.hint]:[]).filter(Dw);return{kind:"Group",id:r,hints:t}}function Ri(r,e,t){
let n=new Map;for(let s of t)s.kind==="Group"&&n.set(s.id,[...s.hints,...n.get(s.id)??[]]);for(let{id:s}of e)n.delete(s);return[...e.map(s=>xr.restore(r,s.save())),...[...n].map(([s,o])=>new xr(r,s,o))]}var fk=1024;async function Fw(r,e,t){let{key:n}=r;if(!n.phrase)throw new Je("NeedsPhrase");let s=await Oi(r,n.phrase,!1),[o,i]=[Ri(r,e,s.notes),Math.max(s.latest?.keys.number??0,n.keys.number)],a=new Map,
f=(await Hd(o,async p=>{try{return[await p.laterKey(r.timeLimitMs)??0]}catch(m){return m instanceof pt?[0]:(m instanceof bt&&m.block.what==="DeletedGroup"||a.set(p.id,m),[])}})).flat(),l=n.replacement(
Math.max(i,...f.filter(p=>p-i<=fk))),u=f.length===0&&!s.latest,d=[...s.homes.map(({error:p})=>p),...a.values()];if(u&&d.length>0)throw d[0];let h=qw(r,s,t&&!u);return{keyring:l,groups:o,notes:s.notes,
isAllListed:t,doubt:h,silent:a}}function qw({home:r,mayLackGroups:e},{homes:t,hasMore:n},s){let o=t.find(({link:a,held:c})=>!c&&(!s||a.server===r?.server)),i=n||t.some(({held:a})=>a?.vault.gap)||!r&&e;
return o?.error??(i&&!s?new Je("PartialList"):null)}async function jw(r,e,t){let[n,s,{phrase:o}]=[e.map(({id:l})=>l),new Map,r.key],i=l=>l.announceKeys(t!==null).catch(u=>s.set(l.id,u)),a=async()=>{if(!t||
!o)return qf(r,e.map(Mi),n).then(()=>null);let l=await Oi(r,o,!0),u=Ri(r,[],l.notes).filter(({id:p})=>!n.includes(p)),d=lk(r,o,l,e,t.isAllListed).catch(p=>p),[h]=await Promise.all([d,Hd(u,i)]);return qw(
r,l,t.isAllListed)??h??t.doubt},[c]=await Promise.all([a().catch(l=>l),Hd(e,i)]),f=[...t?.silent??[]].find(([l])=>!s.has(l));return{home:c??f?.[1]??null,groups:s}}async function lk(r,e,t,n,s){let i=t.
homes.filter(({link:c,held:f})=>f||!s||c.addresses.length===0).flatMap(({hint:c})=>c?[co(c)]:[]),a=async({link:c,held:f})=>{if(!f)return;let l=c.server===r.home?.server,u=l?[...t.notes,...n.map(Mi)]:[],
d=[...f.notes,...u].filter(({kind:p})=>!s||p!=="Home"),h={...uk([...d,...i],c.server),hasGap:!s&&f.vault.gap!==null};await Hw(r,e,c,f.vault,h).catch(p=>{if(l||!(p instanceof bt))throw p})};await Promise.
all(t.homes.map(a))}function uk(r,e){let[t,n]=[new Map,new Map];for(let o of r)o.kind==="Home"&&o.value.server!==e&&t.set(o.value.server,o),o.kind==="Group"&&(o.hints.length>0||!n.has(o.id))&&n.set(o.
id,o);return{notes:[...r.filter(({kind:o})=>o==="Handle").slice(0,1),...t.values(),...n.values()],named:[...n.keys()]}}var dk=64;async function Hd(r,e){let[t,n]=[new Array(r.length),r.entries()],s=async()=>{
for(let[o,i]of n)t[o]=await e(i)};return await Promise.all(Array.from({length:dk},s)),t}var fo=class r{options;user;unfounded=new Map;replacing=null;constructor(e){this.options=e;let{key:t,transport:n,home:s,formerHomes:o=[],mayLackGroups:i=!1,name:a="",timeLimitMs:c=2e4,spotCheckAfterMs:f=6e4,
vouches:l=!0,protectsOwnership:u=!0,asksBeforeRepeating:d=!0}=e;if(!et(a,E.labelBytes))throw new RangeError(`a name has at most ${E.labelBytes} bytes`);if(!(f>0))throw new RangeError("spotCheckAfterMs\
 must be more than 0");let h=s?new zo(n,s.server,n.addresses(s)):null,[p,m]=[new ic(n,h!==null),new Uf(h,c)],g=s?.addresses&&{server:s.server,addresses:s.addresses},y=g&&Gt(g)?g:null;this.user={key:t instanceof
Ht?t:Ht.import(t.exportSeed()),name:a,home:h,homeHint:y,formerHomes:o.filter(({server:w})=>w!==s?.server),mayLackGroups:i,links:p,cards:new Map,dispatcher:m,timeLimitMs:c,spotCheckAfterMs:f,vouches:l,
protectsOwnership:u,asksBeforeRepeating:d}}async register(e,t){let{key:n,home:s,dispatcher:o,timeLimitMs:i}=this.user;if(!s)throw new RangeError("the client has no home");let a={user:n.public,home:s.server,
handle:e,certificate:n.credential};await jc(s,f=>{let l=n.signed(b.registration,{...a,place:f});return t?{kind:"RegisterWithToken",registration:l,token:t}:{kind:"Register",value:l}},i),o.tellAll({type:"\
Mended"})}unregister(e){return Uw(this.user,e)}get keyring(){return this.user.key}withKeys(e){return new r({...this.options,key:e})}static async recover(e,t){let n=new r({...t,key:e.recovery(),mayLackGroups:t.
mayLackGroups||!t.home}),{homes:[s],latest:o,notes:i}=await Oi(n.user,e,!1);if(t.home&&!s?.held)throw s?.error;return n.withKeys(o??Ht.restore(e,null)).withGroups([],i)}deposit(e,t){return qf(this.user,
[{kind:"Handle",value:e},...t.map(Mi)],[])}async tellFormerHomes(){let[{formerHomes:e,homeHint:t,links:n},s]=[this.user,new Map],o=i=>t&&jf(this.user,n.to(i.server,[i]),[co(t)],[]).catch(a=>Qe(a,"NotR\
egistered")||s.set(i.server,a));return await Promise.all(e.map(o)),s}replacement(e){return this.nextClient(e,!1)}replacementOfAll(e){return this.nextClient(e,!0)}async nextClient(e,t){let{keyring:n,groups:s,
notes:o,...i}=await Fw(this.user,e,t),a=this.withKeys(n).withGroups(s,o);a.client.replacing=i;for(let[c,f]of a.groups.entries())e[c]?.handOn(f);return a}announceKeys(e){return jw(this.user,e,this.replacing)}withGroups(e,t){
let n=t.find(s=>s.kind==="Handle")?.value??null;return{client:this,groups:Ri(this.user,e,t),handle:n}}async found(e,t,n="SinceJoin"){if(!et(t,E.streamNameBytes))throw new RangeError(`a name has at mos\
t ${E.streamNameBytes} bytes`);let s=`${e.server} ${n} ${t}`,o=this.unfounded.get(s)??this.charterFor(e.server,n);this.unfounded.delete(s);try{let i=await this.chartered(e,o);return await i.create(t),
i}catch(i){throw this.unfounded.set(s,o),i}}charterFor(e,t="SinceJoin"){return Lw(this.user,e,t)}async chartered(e,t){let{addresses:n}=e,{id:s,part:o}=await Iw(this.user,e,t),i=this.group(s,n?[{server:e.
server,addresses:n}]:[]);return i.learn(o),i}async join(e,t){let n=Sn(e),s=this.invited(n);return{group:s,session:await s.join(n,t)}}async diagnose(e){return Tw(this.user,Sn(e))}invited(e){return new xr(
this.user,e.group,e.hints,e)}group(e,t=[]){return new xr(this.user,e,t)}async open(e,t){let n=await e.read(),s=n===null?await t():this.restore(n);return s.keepIn(e),n===null&&await s.persist(),s}inbox(e){
return new Ff(this.user,e)}restore(e){return xr.restore(this.user,e)}};var Ti=class{addresses({web:e}){return e&&hk(e)?[e.replace(/\/+$/,"")]:[]}async*call({address:e,body:t,signal:n}){let s={method:"POST",body:t,signal:n,redirect:"error",credentials:"same-origin",referrerPolicy:"\
no-referrer"},o=await fetch(e+mm,s);if(o.status!==200||!o.body)throw new Error(`HTTP status ${o.status}`);let i=o.body.getReader();for(let a=await i.read();!a.done;a=await i.read())yield a.value}};function hk(r){
if(!URL.canParse(r))return!1;let{protocol:e,hostname:t}=new URL(r);return e==="https:"||e==="http:"&&/^(localhost|127(\.\d+){3}|\[::1\])$/.test(t)}function N(r,e,...t){let n=document.createElement(r);return e&&(n.className=e),n.append(...t),n}function Ge(r,e,...t){let n=N("button",r,...t);return n.type="button",n.addEventListener("click",e),n}function Kw(){
let r=e=>{e.detail<=1||(e.preventDefault(),e.stopPropagation())};addEventListener("click",r,{capture:!0})}function te(r){let e=document.getElementById(r);if(!e)throw new Error(`the page has no #${r}`);
return e}function ge(r){return N("bdi","",ur(r))}function ur(r){return r.replace(/\p{Bidi_Control}/gu,"")}function Kf(r){return/[^\s\p{Cc}\p{M}\p{Default_Ignorable_Code_Point}\u2800]/u.exec(r)?.[0]}function lo(r){
return r.required=!0,r.addEventListener("input",()=>r.setCustomValidity(Kf(r.value)?"":"Type a name that can be seen.")),r}function Pd(r){return Kf(r)?.toUpperCase()??""}function $f(r,e){let t=N("span",
"avatar",Pd(e));return t.style.setProperty("--hue",String(Number.parseInt(r.slice(0,4),16)%360)),t.dataset.key=r,t.ariaHidden="true",t}function Wf(r,e){let t=r.querySelector(".unread")??r.appendChild(
N("span","unread"));t.textContent=e>999?"999+":`${e}`,e===0&&t.remove()}function vs(...r){let e=Object.assign(Ge("close",()=>t.remove()),{ariaLabel:"Close"}),t=N("p","banner",N("span","",...r),e);return t}
function on(r){let e=N("code","",r.slice(0,8));return e.title=r,e}function rt(r,e){return`${r.toLocaleString("en")} ${e}${Number(r)===1?"":"s"}`}function Gf(){let{port1:r,port2:e}=new MessageChannel;return new Promise(
t=>{r.onmessage=t,e.postMessage(null)}).finally(()=>r.close())}var $w={invite:"Group id",chain:"Authority chain",snapshot:"Snapshot",history:"History",tail:"Live tail"},zf=class{lines=new Map;serverNames=new Map;constructor(){for(let e of Object.keys($w))this.lines.
set(e,Object.assign(N("li",""),{id:`check-${e}`})),this.set(e,"waiting");te("checks").replaceChildren(...this.lines.values())}set(e,t,...n){let s=this.lines.get(e);s?.setAttribute("class",t),e==="tail"&&
(te("details").className=`pill mark ${t}`),s?.replaceChildren(N("strong","",$w[e],N("span","unseen",`: ${t}. `)),N("small","",...n))}failRunning(){for(let[e,t]of this.lines)t.className==="running"&&this.
set(e,"failed")}server(e){let t=this.serverNames.get(e),n=N("span","who",...t?[ge(t)," "]:[],on(e));return n.dataset.server=e,n}showChain(e,{card:t}){if(t){let{server:s}=t.value.hint;this.serverNames.
set(s,t.value.name);for(let o of document.querySelectorAll(`[data-server="${s}"]`))o.replaceWith(this.server(s))}this.set("chain","passed",`${rt(e.records.length,"signed record")} from that id`);let n=e.
tenures.map(({number:s,server:o})=>{let i=e.tenures[s+1]?.copied===null?"sealed":"ended by a loss",a=s===e.current.number;return N("li",a?"current":"",this.server(o),N("small","",`Tenure ${s}, ${a?"go\
verns now":i}`))});te("tenures").replaceChildren(...n)}showSnapshot({statement:e,streams:t}){this.set("snapshot","passed",`${rt(t.length,"stream")}, signed by tenure ${e.value.tenure}`)}};var pk=2e3;function Li(r){return(r instanceof re?r.errors.map(({cause:t})=>t):[r]).find(t=>t instanceof Le)}async function qt(r,e=t=>{}){for(;;){let t=new Promise(n=>setTimeout(n,pk*(1+Math.random())));
try{return await r()}catch(n){if(!(n instanceof re||n instanceof Ut)||Li(n))throw n;e(n),await t}}}var Fd=(r,e)=>e.some(t=>r instanceof t),Ww,Gw;function mk(){return Ww||(Ww=[IDBIndex,IDBObjectStore,IDBCursor,IDBDatabase,IDBTransaction])}function gk(){return Gw||(Gw=["advance","continue","continueP\
rimaryKey"].map(r=>IDBCursor.prototype[r]))}var qd=new WeakMap,Ud=new WeakMap,Vf=new WeakMap;function wk(r){let e=new Promise((t,n)=>{let s=()=>{r.removeEventListener("success",o),r.removeEventListener(
"error",i)},o=()=>{t(ks(r.result)),s()},i=()=>{n(r.error),s()};r.addEventListener("success",o),r.addEventListener("error",i)});return Vf.set(e,r),e}function yk(r){if(qd.has(r))return;let e=new Promise(
(t,n)=>{let s=()=>{r.removeEventListener("complete",o),r.removeEventListener("error",i),r.removeEventListener("abort",i)},o=()=>{t(),s()},i=()=>{n(r.error||new DOMException("AbortError","AbortError")),
s()};r.addEventListener("complete",o),r.addEventListener("error",i),r.addEventListener("abort",i)});qd.set(r,e)}var jd={get(r,e,t){if(r instanceof IDBTransaction){if(e==="done")return qd.get(r);if(e===
"store")return t.objectStoreNames[1]?void 0:t.objectStore(t.objectStoreNames[0])}return ks(r[e])},set(r,e,t){return r[e]=t,!0},has(r,e){return r instanceof IDBTransaction&&(e==="done"||e==="store")?!0:
e in r}};function Yw(r){jd=r(jd)}function xk(r){return gk().includes(r)?function(...e){return r.apply(Kd(this),e),ks(this.request)}:function(...e){return ks(r.apply(Kd(this),e))}}function bk(r){return typeof r==
"function"?xk(r):(r instanceof IDBTransaction&&yk(r),Fd(r,mk())?new Proxy(r,jd):r)}function ks(r){if(r instanceof IDBRequest)return wk(r);if(Ud.has(r))return Ud.get(r);let e=bk(r);return Object.is(e,r)||
(Ud.set(r,e),Vf.set(e,r)),e}var Kd=r=>Vf.get(r);function Zw(r,e,{blocked:t,upgrade:n,blocking:s,terminated:o}={}){let i=indexedDB.open(r,e),a=ks(i);return n&&i.addEventListener("upgradeneeded",c=>{n(ks(
i.result),c.oldVersion,c.newVersion,ks(i.transaction),c)}),t&&i.addEventListener("blocked",c=>t(c.oldVersion,c.newVersion,c)),a.then(c=>{o&&c.addEventListener("close",()=>o()),s&&c.addEventListener("v\
ersionchange",f=>s(f.oldVersion,f.newVersion,f))}).catch(()=>{}),a}var vk=["get","getKey","getAll","getAllKeys","count"],kk=["put","add","delete","clear"],Dd={};function zw(r,e){if(!(r instanceof IDBDatabase&&!(e in r)&&typeof e=="string"))return;if(Dd[e])return Dd[e];
let t=e.replace(/FromIndex$/,""),n=e!==t,s=kk.includes(t);if(!(t in(n?IDBIndex:IDBObjectStore).prototype)||!(s||vk.includes(t)))return;let o=async function(i,...a){let c=this.transaction(i,s?"readwrit\
e":"readonly"),f=c.store;return n&&(f=f.index(a.shift())),(await Promise.all([f[t](...a),s&&c.done]))[0]};return Dd[e]=o}Yw(r=>({...r,get:(e,t,n)=>zw(e,t)||r.get(e,t,n),has:(e,t)=>!!zw(e,t)||r.has(e,t)}));
var Sk=["advance","continue","continuePrimaryKey"],Vw={},$d=new WeakMap,Jw=new WeakMap,Ek={get(r,e){if(!Sk.includes(e))return r[e];let t=Vw[e];return t||(t=Vw[e]=function(...n){$d.set(this,Jw.get(this)[e](
...n))}),t}};async function*Ak(...r){let e=this;if(e instanceof IDBCursor||(e=await e.openCursor(...r)),!e)return;e=e;let t=new Proxy(e,Ek);for(Jw.set(t,e),Vf.set(t,Kd(e));e;)yield t,e=await($d.get(t)||
e.continue()),$d.delete(t)}function Xw(r,e){return e===Symbol.asyncIterator&&Fd(r,[IDBIndex,IDBObjectStore,IDBCursor])||e==="iterate"&&Fd(r,[IDBIndex,IDBObjectStore])}Yw(r=>({...r,get(e,t,n){return Xw(
e,t)?Ak:r.get(e,t,n)},has(e,t){return Xw(e,t)||r.has(e,t)}}));function Qw(){let[r,e]=[localStorage.getItem("guildhall.keys"),localStorage.getItem("guildhall.key")];return r?JSON.parse(r):e?{keyring:e}:null}function Qt(){return Qw()??Wd(Ht.generate())}function Pn(r){
return localStorage.setItem("guildhall.keys",JSON.stringify(r)),r}function Wd(r){return Pn({keyring:r.export(),unsaved:r.phrase?.words()})}function ey(r){let e=Qw();return e!==null&&Ht.import(e.keyring).
public===r}var Gd="guildhall.group.",Ok=1e3,Mk=new Intl.Collator(void 0,{numeric:!0});function ry(){navigator.storage?.persist()}function ho(){return localStorage.getItem("guildhall.name")??""}function _i(r){localStorage.
setItem("guildhall.name",r)}function Un(){return Object.keys(localStorage).filter(t=>t.startsWith(Gd)).sort().map(t=>JSON.parse(localStorage.getItem(t)??"")).sort((t,n)=>Mk.compare(t.name,n.name))}var Ii;
async function ty(r){let e=Ii,t=await e?.catch(()=>null);try{if(t)return await r(t)}catch(n){if(!(n instanceof DOMException&&n.name==="InvalidStateError"))throw n}return(!Ii||Ii===e)&&(Ii=Zw("guildhal\
l",1,{upgrade:n=>n.createObjectStore("groups")})),r(await Ii)}function Rk(r){return{read:()=>ty(async e=>await e.get("groups",r)??null),update:e=>ty(async t=>{let{store:n,done:s}=t.transaction("groups",
"readwrite",{durability:"strict"});await Promise.all([n.get(r).then(o=>n.put(e(o??null),r)),s])})}}var Pr=class r{constructor(e,t,n,s){this.group=e;this.user=t;this.store=n;[this.name,this.open,this.end]=
[s?.name,s?.open??e.id,s?.end??null],this.lastTenure=e.chain?.current.record;let o=()=>this.state==="owed"&&this.save();addEventListener("pagehide",o),document.addEventListener("visibilitychange",o)}group;user;store;name;open;end;lastTenure;state="\
ready";isKept=!1;static async open(e,t,n=null){let[s,o]=[uo(t),Rk(t)],i=await o.read(),a=i??s?.saved,c=a?e.restore(a):n?e.invited(n):e.group(t);return i===null&&c.markDeliveredRead(),new r(c,e.keyring.
public,o,s)}keep(){return this.isKept||this.group.keepIn(this.store),this.isKept=!0,this.group}setEnd(e){return this.end=e,this.save()}setOpen(e){this.open=e,this.list(uo(this.group.id)?.saved)}async save(){
this.name!==void 0&&(await this.keep().persist(),this.list(void 0))}list(e){if(!ey(this.user))return;let{group:t,name:n="",open:s,end:o}=this,i={id:t.id,name:n,open:s,end:o,saved:e,visitedMs:Date.now()};
localStorage.setItem(Gd+t.id,JSON.stringify(i))}saveSoon(){if(this.state!=="ready"){this.state="owed";return}this.save(),this.state="pausing",setTimeout(()=>{let e=this.state==="owed";this.state="read\
y",e&&this.saveSoon()},Ok)}};function uo(r){return JSON.parse(localStorage.getItem(Gd+r)??"null")}function er(){return Ht.import(Qt().keyring)}function sy(){let r=({public:t,keys:n})=>`${t} ${n.number}`,e=r(er());addEventListener("storage",({key:t})=>t==="guildhall.keys"&&r(er())!==e&&location.reload())}
function Jf(){return Qt().unsaved}function Xf(r){return Promise.all(Un().map(async({id:e})=>(await Pr.open(r,e)).group))}function Tk({home:r,groups:e}){if(e.size>0)throw new Error(`${e.size} of your g\
roups did not take the change, and your earlier key may still work there`);if(r)throw r}var Lk=3e3,Zf=class{constructor(e){this.home=e;this.options={home:e,transport:new Ti}}home;options;isReplacing=!1;client(e=""){
let t=!!Qt().listed;return new fo({...this.options,key:er(),name:e,protectsOwnership:!Jf(),mayLackGroups:t})}async register(e,t){await e.register(Yf(e),t).catch(n=>{if(!(n instanceof Ne&&n.problem.kind===
"HandleTaken"))throw n})}async registerUnlessSilent(e){let t=new Promise(n=>setTimeout(n,Lk));await Promise.race([qt(()=>this.register(e)),t])}async list(e,t){e.keyring.certificate&&(await e.deposit(Yf(
e),[t,...await Xf(e)]),Pn({...Qt(),listed:!0}))}async addPhrase(){let e=Qt();Wd(er().withRecovery());let t=this.client();await t.deposit(Yf(t),[]).catch(n=>{throw n instanceof Je&&Pn(e),n}),Tk(await t.
announceKeys(await Xf(t)))}async confirmSaved(e){let t=this.client();t.keyring.unlocked(Or.parse(e)),await this.register(t),await t.deposit(Yf(t),await Xf(t)),Pn({...Qt(),unsaved:void 0,listed:!0})}async replaceKey(e,t){
let n=this.client().withKeys(er().unlocked(Or.parse(e))),s=await Xf(n),{client:o,groups:i}=await(t?n.replacementOfAll(s):n.replacement(s));Pn({keyring:o.keyring.export(),listed:!0,unfinished:{groups:[],
isInDoubt:!0}}),this.isReplacing=!0;let a=await o.announceKeys(i),c=[...a.groups.keys()].map(l=>uo(l)?.name||l.slice(0,8)),f=a.home!==null;Pn({...Qt(),unfinished:f||c.length>0?{groups:c,isInDoubt:f}:void 0}),
f&&await ny(o,i.slice(s.length))}async restore(e){let[{client:t,groups:n},s]=[await fo.recover(Or.parse(e),this.options),er()],o=s.public===t.keyring.public;if(!o&&Un().length>0)throw new Error("this \
browser holds another member, who would be lost; use another browser profile");let i=(o&&s.keys.number>t.keyring.keys.number?s:t.keyring).export();Pn({keyring:i,listed:!0,unfinished:i===Qt().keyring?Qt().
unfinished:void 0}),await ny(t,n)}};async function ny(r,e){let t=async n=>{let s=await n.snapshot().catch(()=>null),o=await Pr.open(r,n.id);o.group.merge(n.save()),o.name=s?s.streams[0]?.state.settings.
name:o.name??n.id.slice(0,8),await o.save()};await Promise.all(e.map(t))}function Yf({keyring:r}){return`web-${r.public.slice(0,16)}`}var oy="No server could answer for this group. Try again in a moment.",Ik={InviteInvalid:"This invite has expired, is used up or was revoked, or is closed to you for now. Ask for a new one.",WrongKey:"\
The key in this browser has been replaced. Restore from your recovery phrase to go on.",Banned:"You are banned from this group.",NoAccess:"You are not a member here. Unless you are banned, an invite l\
ets you in."};function zd(r,e){return r instanceof re&&r.errors.some(({cause:t})=>t instanceof Ne&&t.problem.kind===e)}function an(r){let e=r instanceof Y&&Ik[r.refusal];if(e)return e;if(r instanceof Ne&&
r.problem.kind==="Full")return"This server is full, and takes no more accounts. Ask its operator for more room.";if(r instanceof Rt)return`No receipt came, so that may or may not be saved. ${an(r.cause)}`;
if(r instanceof Pt)return"The server is full. Members can still read, leave and delete. Ask its operator for more room.";let t=o=>zd(r,o);if(t("Full"))return"Your home says that the group's server is \
full. Ask its operator for more room.";if(t("Stopped"))return"Your home says that the group is stopped. Ask the operator of its server.";if(r instanceof Ne&&r.problem.kind==="BadToken")return"That tok\
en is not valid. It may have expired, or be used up.";if(Vd(r))return`This server does not let you register. Ask its operator for a token, or to allow your key: ${er().public}`;let n=Li(r);if(n)return`\
A server's answer failed the check \u201C${n.failure}\u201D, and was thrown away.`;if(r instanceof re)return oy;let s=ur(r instanceof Error?r.message:String(r));return`${s.charAt(0).toUpperCase()}${s.
slice(1)}.`}function iy(r){let e=an(r instanceof Rt?r.cause:r);return`${e===oy?"No receipt has come yet.":e} The page keeps trying.`}function Vd(r){return r instanceof Ne&&r.problem.kind==="NotAllowed"}
function ze(r,...e){let t=r instanceof De&&r.evidence,n=t?Ge("link",()=>_k(t),"Save the evidence"):"";te("problem").replaceChildren(vs(an(r),n&&" ",n,...e))}async function Qf(r,e){r.inert=!0;try{await e()}catch(t){
r.inert=!1,ze(t)}}function cn(){te("problem").replaceChildren()}function _k(r){let e=URL.createObjectURL(new Blob([new Uint8Array(r)]));Object.assign(document.createElement("a"),{href:e,download:"fork\
.evidence"}).click()}var fn=te("dialog");function tr(r,e,t,n){let s=!1,[o,i]=[N("p",""),N("button","",t)];[o.role,i.type,fn.ariaLabel]=["alert","submit",r];let a=Ge("link",()=>fn.close(),"Not now"),c=N("form","",N("h1","",
r),...e,o,N("footer","",i,a));return c.addEventListener("submit",async f=>{f.preventDefault(),[i.disabled,o.textContent]=[!0,""];try{await n(),s=!0,c.isConnected&&fn.close()}catch(l){o.append(an(l))}i.
disabled=!1}),fn.replaceChildren(c),fn.onclose=()=>fn.open||c.remove(),fn.open||fn.showModal(),(c.querySelector("textarea, input")??i).focus(),new Promise(f=>fn.addEventListener("close",()=>f(s),{once:!0}))}
function Ur(r,e){return N("label","",r,e)}var el=class{constructor(e,t){this.group=e;this.enter=t}group;enter;draw(e,t){let n=e&&!e.settings.rules.closed,s=n&&(e.role!=="Member"||!e.settings.rules.no_circles);Xd("new-circle",s&&(()=>this.createCircle())),
Xd("make-invite",n&&t&&t.role!=="Member"&&(()=>this.invite(e,t)));let o=t?.id===this.group.id;Xd("leave",t&&!(o&&t.role==="Owner")&&(()=>this.leave(t))),te("leave").textContent=`Leave this ${o?"group":
"circle"}`}createCircle(){let e=lo(N("input",""));tr("New circle",["Only those whom you invite can see a circle, or tell that it exists.",Ur("Name",e)],"Create",async()=>this.enter(await this.group.createCircle(
e.value.trim())))}invite(e,t){let n=e.role==="Member"?[t.id]:[e.id,t.id],s=e.role==="Member"?"Any member of the group who has":"Anyone who has",o=N("div","",`${s} the link can join `,ge(t.settings.name),
" for 7 days.");tr("Invite people",[o],"Make a link",async()=>{let i=new URL(`#${await this.group.invite(n)}`,location.href).href,a=Object.assign(N("textarea",""),{value:i,readOnly:!0,rows:5});tr("Inv\
ite people",[o,Ur("Link",a)],"Copy",()=>navigator.clipboard.writeText(i)),a.select()})}leave({id:e,settings:t}){let n=e===this.group.id?" or its circles":"",s=["You will no longer be able to read ",ge(
t.name),`${n}. Your messages stay.`];tr("Leave?",[N("div","",...s)],"Leave",()=>this.group.leave(e))}};function Xd(r,e){Object.assign(te(r),{hidden:!e,onclick:e||null})}var tl=class{constructor(e,t,n){this.user=e;this.stream=t;this.send=n;this.box.value=sessionStorage.getItem(this.key)??"";let s=te("compose");s.addEventListener("input",()=>this.keep()),s.addEventListener(
"keydown",o=>{o.target!==this.box||o.key!=="Enter"||o.shiftKey||o.isComposing||(o.preventDefault(),s.requestSubmit())}),s.addEventListener("submit",o=>{o.preventDefault(),this.box.value.trim()&&this.submit(),
this.focus()})}user;stream;send;box=te("draft");get key(){return`guildhall.draft.${this.user}.${this.stream}`}keep(){this.box.value?sessionStorage.setItem(this.key,this.box.value):sessionStorage.removeItem(
this.key)}focus(){this.box.focus()}show(e){this.stream=e;let t=this.box.cloneNode();t.value=sessionStorage.getItem(this.key)??"",this.box.replaceWith(t),this.box=t}close(){te("compose").hidden=!this.box.
value}submit(){cn();try{if(new TextEncoder().encode(this.box.value).length>E.bodyBytes)throw new RangeError(`a message has at most ${rt(E.bodyBytes,"byte")}`);this.send(this.stream,this.box.value),this.
box.value="",this.keep()}catch(e){ze(e)}}};var Ck={receipt:"Waiting for a receipt",tail:"Waiting for a message that is saved"},Bk="This group cannot be reached. It will catch up by itself.",Nk="The group's server no longer shows the history th\
at this browser has checked. Tell the group's owner",[Hk,Pk]=[5,2e3],rl=class{constructor(e,t){this.checks=e;this.register=t}checks;register;pause="Catching up";isOut=!1;isBroken=!1;offsetS=0;backlog;isRegistering=!1;awaited=null;session=null;ended=new AbortController;watch(e){
let{signal:t}=this.ended;this.session=e,addEventListener("offline",()=>this.reconnect("This device is offline"),{signal:t}),addEventListener("online",()=>this.reconnect(),{signal:t}),document.addEventListener(
"visibilitychange",()=>document.hidden||this.reconnect(),{signal:t})}reconnect(e="Reconnecting"){this.session?.reconnect(),this.pause=e,this.draw()}handle(e){if(e.kind==="Snapshot")[this.pause,this.isOut,
this.isBroken]=["Catching up",!1,!1],this.offsetS=e.snapshot.statement.value.time-performance.now()/1e3;else if(e.kind==="Commits"&&!this.pause)this.noteAge(e.state.tip.time);else if(e.kind==="CaughtU\
p")this.pause=null;else if(e.kind==="Reachable")this.isOut=!e.isReachable;else if(e.kind==="Reconnecting")this.pause=`Reconnecting. ${an(e.cause)}`,this.isOut||=e.cause instanceof re||e.cause instanceof
Ut,this.isBroken||=["Rollback","Fork"].includes(Li(e.cause)?.failure??""),zd(e.cause,"NotRegistered")&&this.registerAgain();else return;this.draw()}get isFollowing(){return!this.ended.signal.aborted}checkHistory(){
if(this.isBroken)throw new Error("nothing is sent until the server shows this history again")}noteAge(e){let t=()=>{this.backlog=void 0,this.draw()};clearTimeout(this.backlog),this.backlog=performance.
now()/1e3+this.offsetS-e>Hk?setTimeout(t,Pk):void 0}async registerAgain(){this.isRegistering||(this.isRegistering=!0,await this.register().catch(e=>e instanceof re||ze(e)),this.isRegistering=!1)}setAwaited(e){
this.awaited=e,this.draw()}end(){this.ended.abort(),te("outage").replaceChildren(),this.checks.set("tail","waiting","Ended")}draw(){if(this.ended.signal.aborted)return;let e=this.isBroken?`${Nk}.`:this.
isOut?Bk:"";te("outage").textContent!==e&&(te("outage").textContent=e);let t=this.backlog?"Catching up":this.awaited&&Ck[this.awaited],n=this.pause??(this.isOut?"Waiting for the authority":t);this.checks.
set("tail",n?"running":"passed",n??"Each commit links to the last")}};var ay=5,Uk={Join:"your join",Accept:"your entry into a circle",Decline:"your refusal of an offer",Leave:"your leaving",SetName:"a change of name",SetHome:"a change of home",SetRole:"a change of role",
Set:"a change of settings",PassOwnership:"a change of owner",Invite:"an invite",Offer:"an offer",Retract:"a retraction",Purge:"a purge",Kick:"a kick",Ban:"a ban"};function Dk(r){return r.kind==="Creat\
e"?N("span","","the circle ",ge(r.name)):r.kind!=="Message"?Uk[r.kind]??"a change":/^text\//i.test(r.content_type)?ge(new TextDecoder().decode(r.body).slice(0,80)):"a message"}function Yd(r){return[...r.
slice(0,ay).flatMap((t,n)=>[n>0?", ":"",Dk(t)]),r.length>ay?", and more. ":". "]}var po=class{constructor(e,t){this.group=e;this.keep=t}group;keep;root=Object.assign(N("div","offer"),{id:"lost",hidden:!0});get hasJoin(){
return this.group.lost().some(({addressed:e})=>e.stream===this.group.id&&e.entry.content.kind==="Join")}draw(){let e=this.group.lost().filter(({addressed:a})=>a.entry.content.kind!=="Message");this.root.
hidden=e.length===0;let t=Yd(e.map(({addressed:a})=>a.entry.content)),n=Ge("link",()=>Qf(n,()=>this.each(e,a=>this.repeat(a))),"Send again"),s=Ge("link",()=>this.each(e,a=>this.group.dismiss(a)),"Dism\
iss"),i=[`The server ${e.every(({isCertain:a})=>a)?"has":"may have"} lost ${rt(e.length,"commit")} of yours: `,...t];this.root.replaceChildren(N("p","",...i,n," ",s))}async repeat(e){await this.group.
repeat(e).catch(t=>{let n=t instanceof Rt?t.cause instanceof Y:t instanceof Y&&t.refusal==="NoAccess";if(n&&e.addressed.entry.content.kind==="Create")return this.group.dismiss(e),ze("it is too late to\
 bring that circle back. Make a new one");if(!(n||t instanceof Y||t instanceof cr))throw t;ze(t)})}async each(e,t){let n=this.hasJoin;try{for(let s of e)await t(s)}finally{this.draw(),await this.keep(),
n&&!this.hasJoin&&location.reload()}}};var nl=class{lines=new Map;show(e,...t){this.drop(e);let n=vs(...t);this.lines.set(e,n),te("notice").prepend(n)}drop(e){this.lines.get(e)?.remove(),this.lines.delete(e)}};function sl(r){return r?.tenures.
findLast(({copied:e})=>e!==null)?.copied??null}function Ci(r){return`The group has gone on from a copy. What was saved after ${new Date(r*1e3).toLocaleString()} may be lost.`}function cy({current:{copied:r,
server:e},tenures:t},n){if(r!==null)return[Ci(r)];let s=n.server(e);return t.at(-2)?.server===e?["The group's server, ",s,", has a new key. The owner signed for it."]:["The group was just handed to ",
s,". The owner and both servers signed for it."]}var Fk=20,ol=class{constructor(e,t){this.group=e;this.people=t;this.root.id="offers",this.root.ariaLabel="Offers"}group;people;root=N("ul","");rows=new Map;drawn="";asked=0;mayHaveAny=!1;handle({kind:e}){
(e==="Offers"||(e==="Snapshot"||e==="Reachable")&&this.mayHaveAny)&&this.refresh()}async refresh(){this.mayHaveAny=!0;let e=++this.asked,n=await qt(async()=>{let a=[];if(e===this.asked)for await(let c of this.
group.offers())a.push(c);return a}).catch(()=>null);if(!n||e!==this.asked||(this.mayHaveAny=n.length>0,JSON.stringify(n)===this.drawn))return;this.drawn=JSON.stringify(n);let s=n.sort((a,c)=>c.expires-
a.expires).slice(0,Fk),o=n.length-s.length,i=s.map(a=>[JSON.stringify(a),a]);this.rows=new Map(i.map(([a,c])=>[a,this.rows.get(a)??this.row(c)])),this.root.replaceChildren(...this.rows.values(),...o>0?
[N("li","offer",`and ${rt(o,"older offer")}`)]:[])}row({circle:e,name:t,maker:n}){let s=async a=>{await Qf(i,()=>this.group.write(e,{kind:a})),await this.refresh()},o=["Accept","Decline"].map(a=>Ge("l\
ink",()=>s(a),a)),i=N("li","offer",N("span","",this.people.label(n)," offers you a place in ",ge(t)),...o);return i}};var il=class{constructor(e,t){this.outbox=e;this.screen=t;e.onChange(()=>this.draw())}outbox;screen;rows=new Map;seen=new Set;isStarted=!1;start(){this.isStarted=!0,this.draw()}send(e,t){this.added(this.
outbox.addText(crypto.randomUUID(),e,t))}retract({stream:e,position:t,entry:n}){let s=`retract ${e} ${t} `;if(!n||[...this.rows.keys()].some(i=>i.startsWith(s)))return;let o={kind:"Retract",position:t,
salt_hash:b.salt(n.salt)};this.added(this.outbox.add(s+crypto.randomUUID(),e,o))}saw(e){if(this.isStarted&&this.rows.size===0)return;let t=new Set(e.map(({header:n})=>n.author));for(let{id:n,status:s,
authorHash:o}of this.outbox.items())s==="Waiting"&&t.has(o)&&this.seen.add(n);this.draw()}added(e){e.catch(ze),this.start(),te("outbox").lastElementChild?.scrollIntoView({block:"nearest"})}draw(){if(!this.
isStarted)return;let e=new Map(this.outbox.items().flatMap(n=>this.isListed(n)?[[n.id,n]]:[]));for(let[n,{shown:s,content:o}]of this.rows){if(e.has(n))continue;s.remove(),this.rows.delete(n);let i=o?.
kind==="Message"&&this.outbox.get(n);i&&this.screen.stream(i.stream)?.timeline.scrollToEnd()}for(let n of e.values())this.drawRow(n);let t=n=>[...e.values()].some(s=>s.status===n&&this.isReadable(s));
this.screen.setAwaited(t("Sent")?"tail":t("Waiting")?"receipt":null)}isListed(e){let{id:t,stream:n,position:s}=e;return e.failure&&this.seen.delete(t),s===null?!this.seen.has(t)&&!e.isNeedless:(this.seen.
delete(t),this.rows.has(t)&&(!this.isReadable(e)||s>=(this.screen.stream(n)?.timeline.end??0n)))}isReadable({stream:e,position:t}){let n=this.screen.stream(e)?.timeline.member.floor;return n!==void 0&&
(t??n)>=n}drawRow(e){let t=this.rows.get(e.id)??this.addRow(e),[n,s,o]=this.describe(e);if(t.status===n+o)return;let i=(f,l)=>Ge("link",()=>l().catch(ze),f),a=n==="held"||n==="failed"&&e.content,c=N("\
small","",s,ge(t.streamName),o);a&&c.append(i("Send again",()=>this.outbox.retry(e.id))),n!=="waiting"&&n!=="saved"&&c.append(i(a?"Discard":"Dismiss",()=>this.outbox.discard(e.id))),[t.status,t.shown.
className]=[n+o,n],t.shown.lastElementChild?.replaceWith(c)}addRow({id:e,stream:t,content:n}){let s=this.screen.stream(t),o=n?.kind==="Retract"?["Retract: ",ge(s?.timeline.textAt(n.position)?.slice(0,
80)??`#${n.position}`)]:[ge(n?.kind==="Message"?new TextDecoder().decode(n.body):"")],i=N("li","",N("p","unsent",...o),N("small","")),a={shown:i,content:n,streamName:s?.name??"a circle that you are no\
 longer in",status:""};return this.rows.set(e,a),te("outbox").append(i),a}describe(e){let[{status:t,failure:n},{problem:s}]=[e,this.outbox];return n?["failed","To ",`: ${qk(n,e.content!==null)}`]:t===
"Waiting"?s?["held","To ",`: ${iy(s)}`]:["waiting","Sending to ",""]:this.isReadable(e)?["saved","Saved in ",""]:["unreadable","Saved in ",", where you can no longer read it."]}};function qk(r,e){return r===
"Unknown"?"It may have been saved before you were removed.":r==="OverQuota"?"It is longer than you may write in this group for now.":r==="Lost"&&e?"The server has lost this. Send it again, unless it w\
as retracted or removed since.":r==="Lost"?"The server has lost a message of yours, which this browser no longer has.":an(r==="NotMember"?new cr:new Y(r))}var jk=500,al=class{constructor(e,t){this.group=e;this.onNewKey=t}group;onNewKey;keyNumbers=new Map;former=new Set;names=new Map;current=new Set;wanted=new Set;isAsking=!1;edits=null;isDrawn=!0;label(e){
return this.want(e),this.knownLabel(e)}knownLabel(e){let t=N("span","who",ge(this.nameOf(e))," ",on(e));return t.dataset.key=e,t.classList.toggle("former",this.former.has(e)),t}avatar(e){return $f(e,this.
nameOf(e))}keyTag(e,t,n){let s=N("small","tag");return Object.assign(s.dataset,{signer:e,number:t,words:n}),s.title="A key is replaced when a device is lost or stolen.",this.drawTag(s),s}drawTag(e){let{
signer:t="",number:n,words:s=""}=e.dataset;!e.textContent&&(this.keyNumbers.get(t)??0)>Number(n)&&(e.textContent=s)}holdTo(e){this.edits!==e&&this.current.clear(),this.edits=e}notePurges(e){e.some(({header:t,
changesRoster:n})=>t.class==="Purge"&&n)?this.refresh():this.former.size>0&&e.some(({entry:t})=>t?.content.kind==="Purge")&&this.refresh()}refresh(){this.current.clear();for(let{dataset:e}of document.
querySelectorAll("[data-key]"))this.want(e.key??"")}setRow(e,t){this.current.add(e),this.note(e,t)}note(e,{profile:t,keys:n}){let s=this.keyNumbers.get(e)??n.number;this.former.delete(e),this.names.set(
e,t.name),this.keyNumbers.set(e,Math.max(s,n.number)),n.number>s&&this.onNewKey(e),this.isDrawn=!1}want(e){this.current.has(e)||(this.current.add(e),this.wanted.add(e),this.isAsking||this.ask())}async ask(){
for(this.isAsking=!0,await Gf();this.wanted.size>0;){let e=[...this.wanted];this.wanted.clear();try{let t=await qt(()=>this.group.members(this.group.id,e));for(let[o,i]of t)this.note(o,i);this.draw();
let n=e.filter(o=>!t.has(o)),s=n.length>0?await qt(()=>this.recentNames()):null;for(let o of n)this.former.add(o),this.names.set(o,s?.get(o)??"");this.isDrawn=!1,this.draw()}catch(t){t instanceof Y||ze(
t)}}this.isAsking=!1}async recentNames(){let e=new Map,{page:t}=await this.group.read(this.group.id,{kind:"Before",end:2n**64n-1n,count:jk});for(let{author:n,content:s}of t.flatMap(({entry:o})=>o??[]))
s.kind==="Join"||s.kind==="Create"?e.set(n,s.profile.name):s.kind==="SetProfile"?e.set(n,s.value.name):s.kind==="SetName"&&e.set(n,s.value);return e}draw(){if(!this.isDrawn){this.isDrawn=!0;for(let e of document.
querySelectorAll("[data-key]")){let t=e.dataset.key??"",n=e.querySelector("bdi"),s=n?this.nameOf(t):Pd(this.nameOf(t));e.classList.toggle("former",this.former.has(t)),(n??e).textContent!==s&&((n??e).textContent=
s)}for(let e of document.querySelectorAll("[data-signer]"))this.drawTag(e)}}nameOf(e){let t=this.names.get(e)??"";return Kf(t)?ur(t):"someone"}};var Kk=1e3,fy=40,ly={Owner:0,Moderator:1,Member:2},cl=class{constructor(e,t,n,s){this.group=e;this.stream=t;this.people=n;this.onChange=s}group;stream;people;onChange;roles=new Map;listed=null;wanted=null;isListing=!1;async load({
tip:e}){if(this.wanted=e.roots.roster,!this.isListing){this.isListing=!0;try{for(;this.listed!==this.wanted;){let t=this.wanted;this.roles=await qt(()=>this.list()),this.listed=t;for(let[n]of this.shown())
this.people.want(n);this.onChange()}}catch(t){t instanceof Y||ze(t)}this.isListing=!1}}follow(e){e.members<=fy&&this.load(e)}roleOf(e){return this.roles.get(e)}rows(e){let t=this.shown(),n=t.map(([o,i])=>N(
"li","",this.people.avatar(o),this.people.knownLabel(o),this.people.keyTag(o,0,"new key"),i==="Member"?"":N("small","role",i.toLowerCase()))),s=e-BigInt(t.length);return s>0n&&t.length>0?[...n,N("li",
"more",`and ${rt(s,"other")}`)]:n}shown(){return[...this.roles].sort(([,e],[,t])=>ly[e]-ly[t]).slice(0,fy)}async list(){let e=new Map;for await(let[t,n]of this.group.list(this.stream,"Roster"))if(this.
stream===this.group.id&&this.people.setRow(t,n),e.set(t,n.role).size>=Kk)break;return e}};var fl=class{root;choose;name=ge("");constructor(e,t){this.choose=Ge(e,t,this.name),this.root=N("li","",this.choose)}draw(e,t,n){this.name.textContent!==ur(e)&&(this.name.textContent=ur(e)),Wf(this.choose,
t),this.choose.ariaCurrent=String(n)}};var $k=300,Wk=new Intl.DateTimeFormat(void 0,{timeStyle:"short"}),Gk=new Intl.DateTimeFormat(void 0,{dateStyle:"medium",timeStyle:"medium"}),zk=new Intl.DateTimeFormat(void 0,{dateStyle:"full"});function Zd({
header:r}){return zk.format(r.time*1e3)}function Bi(r,{position:e,id:t,header:n},...s){let o=n.time*1e3,i=N("span","stamp",Wk.format(o),N("span","",` \xB7 #${e}`));return i.title=`${Gk.format(o)}
Commit ${t}
Tenure ${n.tenure}`,N("li",r,...s,i)}function Jd(r,e){let t=` A message was here, and commit #${e} provably removed it.`;return Bi("withheld",r,N("p","",N("strong","","Withheld."),t))}function Qd(r,e){
if(!r.entry)return Jd(r,r.purge);let{author:t,content:n}=r.entry,{people:s,checks:o}=e;if(n.kind==="Seal"){if(e.serverOf(r.header.tenure)===n.server)return Bi("event",r,N("p","",o.server(n.server)," t\
ook a new key for this group"));let l=[` Tenure ${r.header.tenure} sealed this stream. It goes on under `,o.server(n.server)];return Bi("seal",r,N("p","",N("strong","","Handoff."),...l))}if(n.kind!=="\
Message")return Bi("event",r,N("p","",...Vk(n,s.label(t),e)));let i=/^text\//i.test(n.content_type)?N("p","text",ur(new TextDecoder().decode(n.body))):N("p","opaque",`${rt(n.body.length,"byte")} of `,
ge(n.content_type));i.dir="auto";let{signer:a}=r.entry.annex,c=s.keyTag(t,a.kind==="Certified"?a.value.number:0,"earlier key"),f=Bi("message",r,s.avatar(t),N("div","author",s.label(t),c),i);if(t===e.me){
let l=Ge("link retract",()=>e.retract(r),"Retract");f.append(l),f.tabIndex=-1}return f}function dy(r,{entry:e,header:t}){let n=JSON.stringify(r.entry?.annex.signer)===JSON.stringify(e?.annex.signer);return r.
entry?.author===e?.author&&n&&t.time-r.header.time<$k}function Vk(r,e,{people:t,checks:n}){switch(r.kind){case"Create":return[e," created ",ge(r.name)];case"Join":return[e," joined"];case"Add":return[
e," added ",t.label(r.user)];case"Offer":return[e," offered a place to ",t.label(r.user)];case"Accept":return[e," joined"];case"Decline":return[e," declined a place"];case"Certify":case"CertifyAtHome":
return[t.label(r.user),r.certificate.number?" replaced their key":" added a recovery key"];case"Upgrade":return["The server moved this stream to a newer format"];case"Close":return["The last member we\
nt, and the server closed this circle"];case"Leave":return[e," left"];case"Kick":return[e," removed ",t.label(r.user)];case"Ban":return[e," banned ",t.label(r.user)];case"Unban":return[e," lifted the \
ban on ",t.label(r.user)];case"SetRole":return[e," made ",t.label(r.user),` a ${r.role.toLowerCase()}`];case"SetName":return[e," changed their name"];case"SetHome":return[e," changed their home"];case"\
SetProfile":return[e," changed their profile"];case"Set":return[e,...Yk(r.value)];case"Invite":return[e," made an invite"];case"Revoke":return[e," revoked an invite"];case"PauseInvite":return[e,r.is_paused?
" paused an invite":" resumed an invite"];case"RateInvite":return[e,` let an invite admit ${r.per_minute??"any number"} a minute`];case"Retract":return[e,` retracted #${r.position}`];case"Purge":return[
e,` purged ${uy(r.ranges)}`];case"Missing":return[`The copy lacked the texts of ${uy(r.ranges)}`];case"PassOwnership":return[t.label(r.user)," is now the owner"];case"Removal":return[t.label(r.user),"\
 is no longer in the group"];case"Expire":return[`Messages before #${r.before} expired`];case"Home":return["The addresses of the home ",n.server(r.home)," were noted"];case"Loss":return[`The server we\
nt on from a copy. Anything from #${r.first_lost} until here is lost.`];case"Standby":return r.value?[n.server(r.value.server)," is now the standby. It keeps a copy of every circle."]:["The standby wa\
s dismissed"];case"HandoffAborted":return["A handoff to ",n.server(r.server)," was given up. That server may have read a copy."]}}function uy(r){return r.map(({start:e,end:t})=>t>e+1n?`#${e} to #${t-1n}`:
`#${e}`).join(", ")}function Xk({kind:r,value:e}){let t=e?"only moderators":"every member";switch(r){case"ReadOnly":return` let ${t} post`;case"SlowS":return e?` made members wait ${rt(e,"second")} be\
tween posts`:" turned slow mode off";case"NoCircles":return` let ${t} make circles`;case"Guarded":return` let ${e?"only the owner":"moderators"} set expiry and make large purges`;case"Heir":return e?"\
 named the circle's heir":" named no heir";case"Closed":return e?" closed the group":" opened the group again"}}function Yk(r){switch(r.kind){case"Name":return[" renamed this to ",ge(r.value)];case"To\
pic":return[" set the topic: ",ge(r.value)];case"History":return[r.value==="Full"?" opened history from here on to newcomers":" closed history to newcomers"];case"RetentionS":return[r.value===null?" t\
urned expiry off":` made messages expire after ${rt(r.value,"second")}`];case"KeysOpen":return[` let ${r.value?"every member":"only moderators"} set application keys`];case"Rule":return[Xk(r.value)];case"\
Key":return[r.value?" set the key ":" removed the key ",ge(r.name)]}}var hy=1e3,eh=50,Zk=80;function py({entry:r}){let e=r?.content.kind;return(e==="Set"||e==="Create")&&r?.annex.covers.some(t=>t?.kind==="Salt")===!0}function Jk({entry:r},e){let t=r?.content;return t?.
kind==="Retract"?t.position===e:!!t&&"ranges"in t&&t.ranges.some(({start:n,end:s})=>n<=e&&e<s)}var ll=class{constructor(e,t,n,s,o){this.member=e;this.context=t;this.readBefore=n;this.readAt=s;this.onRead=
o;this.end=e.floor,this.root.addEventListener("scroll",()=>this.isAtEnd&&this.noteEnd()),new ResizeObserver(()=>this.isFollowing&&this.scrollToEnd()).observe(this.root)}member;context;readBefore;readAt;onRead;top=N(
"div","top");list=N("ol","");root=N("div","timeline",this.top,this.list);rows=[];end;endPx=0;purgesWhileLoading=null;unreadFrom=null;firstNew=null;get isAtEnd(){return this.root.scrollHeight-this.root.
scrollTop-this.root.clientHeight<Zk}get isFollowing(){return!!this.root.hidden||this.isAtEnd||this.root.scrollTop>=this.endPx}noteEnd(){this.endPx=this.root.scrollTop;let e=this.rows.at(-1);e&&!this.root.
hidden&&this.unreadFrom===null&&this.onRead(e.commit)}textAt(e){let t=this.rows.find(({commit:n,shown:s})=>n.position===e&&s.className==="message");return(t&&Rf(t.commit)?.text)??null}jumpTo(e){let[t,
n]=[e[0],e.at(-1)];if(!(!t||!n||e.length<eh||!this.isFollowing||this.purgesWhileLoading)){if(t.position>this.end)for(let{shown:s}of this.rows.splice(0))s.remove();this.append(e,n.position+1n)}}async showUnread(e){
this.unreadFrom=e;let t=()=>this.rows[0]?.commit.position??0n;for(let o=-1n;t()>e&&t()!==o&&this.rows.length<hy;)o=t(),this.purgesWhileLoading||await this.loadOlder(o);let n=({commit:o})=>o.position>=
e&&o.header.class==="Message",s=this.rows.find(o=>n(o)&&o.commit.entry?.author!==this.context.me);if([this.firstNew,this.unreadFrom]=[s&&t()<=e?s.commit.position:null,null],this.divide(0,this.rows.length),
!s||this.root.hidden)return this.scrollToEnd();s.shown.scrollIntoView({block:"start"}),this.endPx=Number.POSITIVE_INFINITY,this.isAtEnd&&this.scrollToEnd()}append(e,t){let n=e.filter(({position:a})=>a>=
this.end);t>this.end&&(this.end=t);let s=this.isFollowing,o=this.rowsOf(n);this.list.append(...o.map(({shown:a})=>a)),this.rows.push(...o);let i=n.filter(({header:a})=>a.class==="Purge");if(this.withhold(
i),this.purgesWhileLoading?.push(...i),s&&!this.purgesWhileLoading)for(let{shown:a}of this.rows.splice(0,Math.max(0,this.rows.length-hy)))a.remove();this.divide(0,1),this.divide(Math.max(this.rows.length-
o.length,0),this.rows.length),this.drawTop(),s?this.scrollToEnd():this.endPx=Number.POSITIVE_INFINITY}keepOnly(e,t){let n=c=>e.has(c),s=e.position(t);s<this.end&&(this.end=s),this.end=e.keptBefore(this.
end);for(let{commit:c,shown:f}of this.rows)n(c.position)||f.remove();this.rows=this.rows.filter(({commit:c})=>n(c.position));let o=this.rows.splice(0,this.rows.findLastIndex(({purge:c})=>c!==null&&!n(
c))+1);for(let{shown:c}of o)c.remove();let i=o.length>0||this.rows.length===0||this.purgesWhileLoading!==null,a=this.rows[0]?.commit.position??this.end;this.purgesWhileLoading=null,this.drawTop(),i&&a>
this.member.floor&&this.loadOlder(a)}scrollToEnd(){this.root.hidden||(this.root.scrollTop=this.root.scrollHeight,this.noteEnd())}rowsOf(e){return e.map(t=>({commit:t,shown:Qd(t,this.context),purge:t.purge}))}divide(e,t){
this.rows.slice(e,t).forEach(({commit:n,shown:s},o)=>{let[i,a]=[this.rows[e+o-1],Zd(n)],c=!i||Zd(i.commit)!==a;s.querySelector(".day")?.remove();let f=n.position===this.firstNew,l=[f&&"New",c&&a].filter(
Boolean).join(" \xB7 ");l&&s.prepend(N("div",f?"day new":"day",l));let u=!c&&!f&&[i.shown,s].every(({className:d})=>d==="message");s.toggleAttribute("data-continues",u&&dy(i.commit,n))})}withhold(e){if(e.
length!==0)for(let[t,n]of this.rows.entries()){let s=py(n.commit)&&e.find(a=>Jk(a,n.commit.position));s&&this.reread(n,s.position).catch(ze);let o=n.shown.className==="message"&&e.find(a=>af(a,n.commit));
if(!o)continue;let i=Jd(n.commit,o.position);n.shown.replaceWith(i),[n.shown,n.purge]=[i,o.position],this.divide(t,t+2)}}async reread(e,t){let n=await qt(()=>this.readAt(e.commit.position)),s=this.rows.
indexOf(e);if(s<0||n?.id!==e.commit.id||py(n))return;let o=Qd(n,this.context);e.shown.replaceWith(o),this.rows[s]={commit:n,shown:o,purge:n.purge??t},this.divide(s,s+2)}async loadOlder(e){let t=[];this.
purgesWhileLoading=t,this.drawTop();let n=await this.readBefore(e).catch(i=>ze(i));if(this.purgesWhileLoading!==t)return;let s=this.root.scrollHeight-this.root.scrollTop,o=this.rowsOf(n??[]);this.list.
prepend(...o.map(({shown:i})=>i)),this.rows.unshift(...o),this.divide(0,o.length+1),this.withhold(t),this.purgesWhileLoading=null,this.drawTop(),this.root.scrollTop=this.root.scrollHeight-s,this.endPx=
Number.POSITIVE_INFINITY}drawTop(){let{floor:e}=this.member,t=this.rows[0]?.commit.position??e,n=`${t} ${this.purgesWhileLoading!==null}`;if(this.top.dataset.state===n)return;if(this.top.dataset.state=
n,t>e){let i=Ge("older",()=>this.loadOlder(t),`Load older (${rt(fe(t)-fe(e),"commit")} above your floor)`);i.disabled=this.purgesWhileLoading!==null,this.top.replaceChildren(i);return}let s=fe(e),o=s===
0n?"This is the start of the stream.":`The ${rt(s,"commit")} before it ${s===1n?"is":"are"} not yours to read.`;this.top.replaceChildren(N("p","floor",N("strong","",`Your floor is #${e}.`),` ${o}`))}};var my=20,mo=class r{constructor(e,t,n,s){this.client=e;this.homeUrl=t;this.list=n;this.shown=s;r.current?.closed.abort(),r.current?.inbox?.close(),r.current=this,n.replaceChildren();for(let o of Un())
!o.end&&o.id!==s?.group.id&&this.addLink(o)}client;homeUrl;list;shown;static current;closed=new AbortController;links=new Map;groups=[];inbox;addLink({id:e,name:t},...n){let s=N("a","",N("span","unsee\
n","Return to "),ge(t));this.links.set(e,Object.assign(s,{href:`#${e}`})),this.list.append(N("li","",s,...n))}async lookBack(e){let t=await Pr.open(this.client,e.id);if((await t.group.snapshot()).streams.
length===0)return;await t.setEnd(null);let n=t.group.lost().length>0;this.addLink(e,` You are a member again.${n?" The server has lost commits of yours.":""}`)}async start(){let e=Un().sort((i,a)=>(a.
visitedMs??0)-(i.visitedMs??0)),t=e.filter(({id:i})=>this.links.has(i));(async()=>{for(let i of e.filter(({end:a})=>a).slice(0,my))this.closed.signal.aborted||await this.lookBack(i).catch(()=>{})})();
let s=(await Promise.allSettled(t.map(({id:i})=>Pr.open(this.client,i)))).flatMap(i=>i.status==="fulfilled"?[i.value.keep()]:[]);this.groups=[...this.shown?[this.shown.group]:[],...s.slice(0,this.isMultiplexed?
my:0)];let{signal:o}=this.closed;addEventListener("online",()=>this.restart(),{signal:o}),document.addEventListener("visibilitychange",()=>this.restart(),{signal:o}),o.aborted||this.restart()}markRead(e){
this.shown&&this.inbox?.markRead(this.shown.group.id,e)}get isMultiplexed(){let t=performance.getEntries().some(({name:n,nextHopProtocol:s})=>n.startsWith(this.homeUrl)&&s==="http/1.1");return this.homeUrl.
startsWith("https:")&&!t}async restart(){this.inbox?.sync().catch(()=>{}),this.inbox?.close(),this.inbox=document.hidden||this.groups.length===0?void 0:this.client.inbox(this.groups);let[e,t]=[new Map,
new Map];for await(let{group:n,stream:s,count:o}of this.inbox??[]){let i=(t.get(n)??0)-(e.get(s)??0)+(o??0);t.set(n,i),e.set(s,o??0);let a=this.links.get(n);a?Wf(a,i):this.shown?.setUnread(s,o??0)}}};var Qk=100,ul=class{constructor(e,t,n,s){this.kept=e;this.checks=s;let[{group:o},i]=[e,t.keyring.public];this.group=o,this.people=new al(o,c=>this.notices.show(c,this.people.label(c)," has replaced th\
eir key.")),this.actions=new el(o,c=>this.select(c)),this.selected=o.id,this.context={me:i,checks:s,people:this.people,serverOf:c=>o.chain?.tenures[c]?.server,retract:c=>this.pending.retract(c)},this.
composer=new tl(i,o.id,(c,f)=>this.send(c,f)),this.liveness=new rl(s,()=>n.register(t)),this.pending=new il(o.outbox,{stream:c=>{let f=this.streams.get(c);return f&&{name:f.state.settings.name,timeline:f.
timeline}},setAwaited:c=>this.liveness.setAwaited(c)});let a=(c,f)=>{this.counts.set(c,f),this.draw(c)};this.unread=new mo(t,n.home.web,te("others"),{group:o,setUnread:a})}kept;checks;streams=new Map;people;notices=new nl;group;context;actions;composer;pending;unread;counts=new Map;lastRead;liveness;selected;verifiedCommits=0;isBanned=!1;caughtUp=!1;async follow(e){
te("hall").hidden=!1;let{open:t,lastTenure:n}=this.kept;e.snapshot.streams.some(({state:c})=>c.head.stream===t)&&this.select(t),this.composer.focus(),e.snapshot.refusals.some(c=>c&&c!=="AlreadyMember")&&
this.notices.show("invite","Part of this invite is no longer good.");let{chain:s}=this.group,o=sl(s);n&&o&&!s?.continues(n)&&this.notices.show("handoff",Ci(o));let i=new ol(this.group,this.people),a=new po(
this.group,()=>this.kept.save());te("notice").after(i.root,a.root),this.liveness.watch(e),await this.unread.start(),document.addEventListener("visibilitychange",()=>{this.drawTitle(),!document.hidden&&
this.streams.get(this.selected)?.timeline.isFollowing&&this.showUnread()});try{for await(let c of e)this.handle(c),this.liveness.handle(c),this.pending.saw("commits"in c?c.commits:[]),i.handle(c),c.kind===
"Lost"&&a.draw(),this.kept.name=this.streams.get(this.group.id)?.state.settings.name??this.kept.name,this.kept.saveSoon(),await Gf()}finally{this.liveness.end()}if(this.composer.close(),i.root.remove(),
a.draw(),a.hasJoin&&!this.isBanned)return this.notices.show(this.group.id,"You are no longer a member of this group. Your join may be lost.");await this.kept.setEnd(this.isBanned?"banned":"out"),this.
notices.show(this.group.id,this.isBanned?"You have been banned from this group.":"You are no longer a member of this group.")}handle(e){let{checks:t,group:n}=this;switch(e.kind){case"Snapshot":n.chain&&
t.showChain(n.chain,n),t.showSnapshot(e.snapshot);for(let s of e.snapshot.streams)this.open(s);for(let s of this.streams.keys())this.draw(s);for(let s of e.snapshot.disputed)this.notices.show(s,"A cir\
cle is left out: a former server showed you another history of it.");break;case"Commits":this.add(e),this.draw(e.stream);break;case"CaughtUp":if(this.caughtUp)break;this.caughtUp=!0,this.showUnread(),
this.pending.start();break;case"Newest":this.streams.get(e.stream)?.timeline.jumpTo(e.commits);break;case"StreamRemoved":this.close(e.stream);break;case"Handoff":t.showChain(e.chain,n),this.notices.show(
"handoff",...cy(e.chain,t));break}}open({state:e,member:t,numbering:n}){let s=e.head.stream,o=this.streams.get(s),i=o?.numbering.parting(n)??null;if(s===this.group.id&&(this.people.holdTo(e.edits),i!==
null&&this.people.refresh(),this.people.setRow(this.context.me,t)),o?.timeline.member.joined===t.joined){this.setState(o,e),i!==null&&o.timeline.keepOnly(n,i),this.streams.set(s,{...o,numbering:n});return}
o?.timeline.root.remove(),this.notices.drop(s),s===this.selected&&cn();let a=async d=>{let{page:h}=await this.group.read(s,{kind:"MessagesBefore",start:0n,end:d,count:Qk});return this.noteVerified(h),
h.filter((p,m)=>m===0||!p.isSkippable)},c=async d=>(await this.group.read(s,{kind:"From",start:d,count:1})).page[0],f=new ll(t,this.context,a,c,d=>this.markRead(d));f.root.hidden=s!==this.selected,te(
"timelines").append(f.root);let l=new cl(this.group,s,this.people,()=>this.drawMembers()),u=o?.button??new fl(s===this.group.id?"wide":"circle",()=>this.select(s));o||te("streams").append(u.root),this.
streams.set(s,{timeline:f,roster:l,button:u,numbering:n,state:e}),s===this.selected&&l.load(e),this.drawMembers()}close(e){let t=this.streams.get(e);t&&(t.timeline.root.remove(),t.button.root.remove(),
this.streams.delete(e),this.notices.show(e,"You are no longer in ",ge(t.state.settings.name),"."),this.drawMembers())}setState(e,t){let n=e.state.members!==t.members,s=e.state.settings.rules!==t.settings.
rules;e.state=t,s&&this.drawActions(),n&&t.head.stream===this.selected&&this.drawMembers(),[this.group.id,this.selected].includes(t.head.stream)&&e.roster.follow(t)}add({stream:e,state:t,end:n,...s}){
let o=this.streams.get(e);if(!o)return;let i=[...s.commits,...s.notices].sort((a,c)=>Number(a.index-c.index));if(this.setState(o,t),this.noteVerified(i),e===this.group.id){this.people.holdTo(t.edits),
this.people.notePurges(i);let a=i.at(-1)?.entry?.content;this.isBanned=a?.kind==="Ban"&&a.user===this.context.me}o.timeline.append(i,n),document.hidden&&this.caughtUp&&i.some(({header:a})=>a.class==="\
Message")&&this.drawTitle(!0)}drawTitle(e=document.hidden&&document.title.startsWith("\u25CF")){let t=this.streams.get(this.selected)?.state.settings.name;t!==void 0&&(document.title=`${e?"\u25CF ":""}${ur(
t)} \xB7 Guildhall`)}showUnread(){let e=this.streams.get(this.selected)?.timeline,t=this.group.markers.find(({stream:n})=>this.selected.startsWith(n))?.next??0n;e?.showUnread(t>e.member.joined?t:e.member.
joined+1n)}markRead(e){!this.caughtUp||document.hidden||e===this.lastRead||(this.lastRead=e,this.unread.markRead(e),this.kept.saveSoon())}noteVerified(e){this.verifiedCommits+=e.length,this.checks.set(
"history","passed",`${rt(this.verifiedCommits,"commit")} and their authors`)}select(e){this.selected=e,this.kept.setOpen(e),this.liveness.isFollowing&&cn(),this.composer.show(e);for(let[n,{timeline:s}]of this.
streams)s.root.hidden=n!==e;let t=this.streams.get(e);this.showUnread(),t?.roster.load(t.state),this.drawMembers();for(let n of this.streams.keys())this.draw(n)}drawMembers(){let e=this.streams.get(this.
selected);te("members").replaceChildren(...e?.roster.rows(e.state.members)??[]),this.people.draw(),this.drawActions()}drawActions(){let e=t=>{let n=this.streams.get(t);return n&&{id:t,settings:n.state.
settings,role:n.roster.roleOf(this.context.me)??n.timeline.member.role}};this.actions.draw(e(this.group.id),e(this.selected))}draw(e){let t=this.streams.get(e);if(!t)return;let{state:n}=t,o=e===this.selected&&
this.lastRead?.stream===e&&t.timeline.isFollowing?0:this.counts.get(e)??0;if(t.button.draw(n.settings.name,o,e===this.selected),e===this.selected){let{name:i,topic:a}=n.settings;this.drawTitle(),te("t\
itle").replaceChildren(ge(i)),te("topic").replaceChildren(...a?[ge(a)]:[]),te("subtitle").replaceChildren(`${this.selected===this.group.id?"Group":"Circle"} of ${rt(n.members,"member")}`,...a?[" \xB7 ",
ge(a)]:[])}}send(e,t){if(!this.streams.get(e))throw new Y("NoAccess");this.liveness.checkHistory(),this.pending.send(e,t)}};var dl=class{constructor(e){this.account=e;te("restore").addEventListener("click",()=>this.restore()),addEventListener("storage",({key:t})=>t==="guildhall.keys"&&this.remind()),this.remind()}account;get host(){
return new URL(this.account.home.web).host}remind(){let{unfinished:e}=Qt();te("reminder").replaceChildren(...e?[this.warning(e)]:this.reminder())}warning({groups:e,isInDoubt:t}){let n=e.flatMap(o=>["Y\
our earlier key may still work in ",ge(o),". "]);return vs(...n,t?"Your home could not show that it lists all your groups. Your earlier key still works in any that this page lacks, so open those by an\
 invite. ":"",Ge("link",()=>this.replace(),"Replace it again"))}reminder(){let[e,t]=[er().certificate!==null,Jf()!==void 0],n=e?"Clearing this browser's data would lose your groups.":"You have no reco\
very phrase. A lost key is lost for good, and a thief could lock you out.",s=Ge("link",()=>this.open(),e?"Save your recovery phrase":"Add a recovery phrase");return e&&!t?[]:[vs(n," ",s)]}open(){let e=Jf();
e?this.showWords(e):er().certificate?this.replace():this.add()}add(){tr("Add a recovery phrase",["Twelve words will bring you back to your groups on any device, and shut a stolen one out."],"Make the \
phrase",async()=>{await this.account.addPhrase().finally(()=>this.remind()),this.open()})}showWords(e){let t=N("ol","",...e.split(" ").map(s=>N("li","",s)));t.translate=!1;let n=`Write these words dow\
n in their order, with ${this.host}. Whoever has them is you.`;tr("Your recovery phrase",[n,t],"I have written them down",async()=>this.confirm())}confirm(){let t=["Type the words from your copy. This\
 browser then forgets them.",Ge("link",()=>this.open(),"Show the words again")];this.show("Check your copy",t,"Check",async n=>{await this.account.confirmSaved(n)})}replace(){let e="If a device of you\
rs is lost or stolen, this shuts every other device out of your groups, and ends your invites.",t=Ge("link",()=>this.restore(),"Replaced it on another device? Restore this one"),n=Object.assign(N("inp\
ut",""),{type:"checkbox"}),s=Qt().unfinished?.isInDoubt?[Ur("This page lists all my groups",n)]:[];this.show("Replace your key",[e,t,...s],"Replace my key",o=>this.account.replaceKey(o,n.checked).finally(
()=>this.account.isReplacing&&location.reload()))}restore(){let e=`If ${this.host} is your home, the phrase brings back your key and your groups.`;this.show("Restore from your phrase",[e],"Restore",async t=>{
await this.account.restore(t),location.reload()})}show(e,t,n,s){let o={rows:3,required:!0,spellcheck:!1,autocomplete:"off",autocapitalize:"off"},i=Object.assign(N("textarea",""),o);tr(e,[...t,Ur("Reco\
very phrase",i)],n,()=>s(i.value).finally(()=>this.remind()))}};function th(r,e,t){let[n,s]=[er().public,ho()||"You"],o=N("strong","",ge(s));o.dataset.key=n;let i=N("small","",on(n)," on ",ge(r.name));te("me").replaceChildren($f(n,s),N("span","",o,i)),te("me").hidden=
!1,te("me").onclick=()=>{if(!t)return e.open();let a=lo(Object.assign(N("input",""),{value:o.textContent})),c=[Ur("Your name in this group",a),Ge("link",()=>e.open(),"Your key")];tr("Your account",c,"\
Save",async()=>{a.value.trim()!==o.textContent&&await t.setName(a.value.trim()),_i(a.value.trim()),o.replaceChildren(ge(a.value.trim()))})}}var gy={mode:"Messages",screen:eh,newestFirst:!0},Dr=new zf;async function e2(){let r=await fetch("v1/server").catch(()=>null);if(r?.status===404)throw new Error("this copy of the page names no home: \
it lacks the file v1/server");let e=r?.ok&&await r.json().catch(()=>null);if(!e)throw new re([]);return{...e,web:e.web??new URL(".",location.href).href}}async function yy(r,e,t,n){let s=r.client(ho()),
o=await Pr.open(s,t,n),{group:i}=o;i.clearCursors(),Dr.set("invite","passed",on(t),n?" from your invite":" from your last visit");let a=async()=>(Dr.set("chain","running","Asking your home"),await r.registerUnlessSilent(
s).catch(async f=>{if(!Vd(f)||!await r2(r,s))throw f}),Dr.set("snapshot","running",n?"Joining":"Resuming"),(n?i.join(n,gy):i.resume(gy)).finally(()=>i.chain&&Dr.showChain(i.chain,i)));try{let c=await qt(
a,f=>ze(f instanceof Ut?f:"this group cannot be reached. The page keeps trying",...t2(i)));cn(),ry(),o.name=c.snapshot.streams[0]?.state.settings.name,ho()||_i(c.snapshot.streams[0]?.member.profile.name??
""),await o.setEnd(null),r.list(s,i).catch(()=>{}),history.replaceState(null,"",`#${t}`),te("welcome").hidden=!0,th(r.home,e,i),await new ul(o,s,r,Dr).follow(c)}catch(c){if(r.isReplacing)return;if(c instanceof
De&&await o.save(),n||!(c instanceof Y&&c.refusal==="NoAccess"))throw c;if(o.end==="banned")throw new Y("Banned");let[f,l]=[new po(i,()=>o.save()),sl(i.chain)];throw f.hasJoin&&l?new hl(f,l):(await o.
setEnd("out"),c)}}var hl=class extends Y{constructor(t,n){super("NoAccess");this.lost=t;this.copied=n}lost;copied;show(){this.lost.draw(),ze("you are not a member here",` ${Ci(this.copied)}`),te("grou\
ps").before(this.lost.root)}};function t2({outbox:r}){let e=r.items().flatMap(({status:t,content:n})=>t==="Waiting"&&n?[n]:[]);return e.length>0?[" Waiting to be sent: ",...Yd(e)]:[]}function r2(r,e){
let t=Object.assign(N("input",""),{required:!0,autocomplete:"off",autocapitalize:"off",spellcheck:!1}),n=N("div","",ge(r.home.name)," takes new users only with a token from its operator.");return tr("\
You need a token",[n,Ur("Registration token",t)],"Register",()=>r.register(e,t.value.trim()))}function xy(r){Dr.failRunning(),te("hall").hidden||Dr.set("tail","failed","Stopped"),ze(r)}function wy(r,e,t){
let n=te("invite"),s=lo(te("name")),o=te("join-button");te("welcome").hidden=!1,s.value=ho();let i=Un().filter(({end:f})=>!f);new mo(r.client(),r.home.web,te("groups")).start(),i.length>0&&(te("greeti\
ng").textContent="Welcome back"),te("join").addEventListener("submit",async f=>{f.preventDefault(),cn(),o.disabled=!0;try{let l=Sn(n.value);_i(s.value.trim()),await yy(r,e,l.group,l)}catch(l){te("invi\
te-field").hidden=!1,xy(l)}o.disabled=!1});let a=()=>{s.disabled=i.some(({id:f})=>f===n2(n.value)),te("name-field").hidden=s.disabled};if(n.addEventListener("input",a),!t)return;if(/^[0-9a-f]{64}$/.test(
t))throw new Error("this browser does not know that group. Restore from your phrase, or join by an invite");Dr.set("invite","running");let c=Sn(t);Dr.set("invite","passed",on(c.group)," from your invi\
te"),n.value=t,a(),te("invite-field").hidden=!0,te("greeting").textContent=s.disabled?"You are in this group already":"You are invited",(s.disabled?o:s).focus()}function n2(r){try{return Sn(r).group}catch{
return null}}function s2(){return location.hash.slice(1).replace(/%([0-9a-f]{2})/gi,(r,e)=>String.fromCharCode(Number.parseInt(e,16)))}async function o2(){if(top!==self)throw new Error("this page does\
 not run inside another");addEventListener("hashchange",()=>location.reload()),addEventListener("unhandledrejection",({reason:n})=>ze(n)),Kw(),sy();let r=new Zf(await qt(e2,()=>ze("this site cannot be\
 reached. The page keeps trying")));cn();let[e,t]=[new dl(r),s2()];if(th(r.home,e),!uo(t))return wy(r,e,t);try{await yy(r,e,t,null)}catch(n){if(!(n instanceof Y&&te("hall").hidden))throw n;Dr.set("sna\
pshot","waiting","Refused"),n instanceof hl?n.show():ze(n),wy(r,e,"")}}o2().catch(xy);
/*! Bundled license information:

@noble/ciphers/utils.js:
  (*! noble-ciphers - MIT License (c) 2023 Paul Miller (paulmillr.com) *)

@noble/curves/utils.js:
@noble/curves/abstract/modular.js:
@noble/curves/abstract/curve.js:
@noble/curves/abstract/edwards.js:
@noble/curves/abstract/montgomery.js:
@noble/curves/ed25519.js:
  (*! noble-curves - MIT License (c) 2022 Paul Miller (paulmillr.com) *)

@scure/bip39/index.js:
  (*! scure-bip39 - MIT License (c) 2022 Patricio Palladino, Paul Miller (paulmillr.com) *)

@scure/base/index.js:
  (*! scure-base - MIT License (c) 2022 Paul Miller (paulmillr.com) *)
*/
